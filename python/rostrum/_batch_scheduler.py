"""Takes one rank through a dataset's rounds, in step with the other ranks."""

from __future__ import annotations

import dataclasses
import enum
import functools
import logging
import random
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from rostrum._batch_plan import BatchPlan, PlannedBatch, split_keys
from rostrum._batch_source import BatchOptions, BatchSource
from rostrum._rank_group import RankGroup, describe_rank_failure
from rostrum._round_planner import RankReport, Round, RoundPlanner, is_in_backlog
from rostrum._sample_reader import BatchContents
from rostrum._sample_table import SampleKey, SampleTable
from rostrum.objects import Backlog

_logger = logging.getLogger("rostrum.torch")

_POLL_INTERVAL = 0.1


class _Phase(enum.Enum):
    REPORT = enum.auto()  # The ranks return what they have not loaded.
    POLL = enum.auto()  # Rank 0 lists the backlog, and divides a round.
    LOAD = enum.auto()  # Each rank without a ready batch loads one.
    FINISH = enum.auto()  # The stream has ended, and the ranks acknowledge their windows.
    FAILURE = enum.auto()  # Only in a message.


class _LoadOutcome(enum.Enum):
    READY = enum.auto()
    LOADING = enum.auto()  # The batch was empty or short, but the plan has more.
    NEEDS_ROUND = enum.auto()  # The plan is exhausted, or a rollback or a late commit voids it.


class _Message(NamedTuple):
    phase: _Phase
    value: Any = None


class _Load(NamedTuple):
    """A loaded batch that has not changed any state yet."""

    contents: BatchContents
    ready_batch: tuple[PlannedBatch, Any] | None
    spare_samples: list[tuple[SampleKey, Any]]


@dataclasses.dataclass(eq=False)
class Epoch:
    has_begun: bool = False
    has_ended: bool = False
    next_pair: tuple[int, Any] | None = None  # The other ranks may have yielded theirs already.


class BatchScheduler:
    """A state machine whose every step has two parts.

    The first does the I/O and runs the user's code. It changes no state that depends on its
    completion, so it can fail or be interrupted anywhere. The second cannot be interrupted: it
    records the result, and exchanges one message with all ranks, which then agree on the next
    phase. An error takes the place of the message. After it, or if the ranks' phases differ because
    one has begun an epoch, all continue with REPORT.
    """

    def __init__(
        self,
        planner: RoundPlanner,
        ranks: RankGroup,
        window_size: int,
        replay_count: int,
        seed: int,
    ) -> None:
        self.planner = planner
        self.retired_count = 0
        self._ranks = ranks
        self._replay_count = replay_count
        self._random = random.Random(seed)
        self._sample_table = SampleTable(window_size)
        self._fetch_lock = threading.Lock()
        self._phase = _Phase.REPORT
        self._epoch: Epoch | None = None  # That of the plan.
        self._plan = BatchPlan()
        self._batch_format: tuple[int, bool, object] | None = None  # Of its loaded samples.
        self._load_count = 0
        # These three wait for the next report.
        self._uncommitted_keys: list[SampleKey] = []
        self._released_keys: list[SampleKey] = []
        self._late_keys: list[SampleKey] = []
        self._rollback_count: int | None = None
        self._deletion_epoch = 0
        self._idle_deadline: float | None = None
        self._is_waiting = False  # The last poll has found no round.
        self._worker_error: RuntimeError | None = None

    def take_batch(self, epoch: Epoch, source: BatchSource) -> tuple[int, Any]:
        with self._fetch_lock:
            if not (epoch.has_begun or epoch.has_ended):
                epoch.has_ended = self.planner.is_epoch_empty(source.options.batch_size)
            while epoch.next_pair is None:
                if epoch.has_ended:
                    raise StopIteration
                self._run_step(epoch, source)
            pair, epoch.next_pair = epoch.next_pair, None
            return pair

    def commit_batches(self, batch_ids: list[int]) -> None:
        self._sample_table.record_commit(batch_ids)
        self._flush_acknowledgements()

    def _flush_acknowledgements(self) -> None:
        self._sample_table.flush_acknowledgements(self.planner.acknowledge_samples)

    def _run_step(self, epoch: Epoch, source: BatchSource) -> None:
        try:
            create_message = self._prepare_message(epoch, source)
        except Exception as error:
            failure = _Message(_Phase.FAILURE, describe_rank_failure(error))
            self._exchange_messages(lambda: failure, epoch, source)
            if isinstance(error, StopIteration):
                raise RuntimeError("transform or collate_fn has raised StopIteration") from error
            raise
        if other_error := self._exchange_messages(create_message, epoch, source):
            raise other_error

    def _prepare_message(self, epoch: Epoch, source: BatchSource) -> Callable[[], _Message]:
        """Run the first part of a step, and return the start of its second."""
        error, self._worker_error = self._worker_error, None
        if error:
            raise error
        if self._phase is _Phase.REPORT or self._epoch is not epoch:
            return functools.partial(self._create_report, epoch, source.options)
        if self._phase is _Phase.LOAD:
            return self._prepare_load(source)
        if self._phase is _Phase.POLL:
            self._prepare_poll(source)
        else:
            self._prepare_finish()
        return functools.partial(_Message, self._phase)

    def _exchange_messages(
        self, create_message: Callable[[], _Message], epoch: Epoch, source: BatchSource
    ) -> Exception | None:
        """Run the second part of a step. Return the error of the first rank that has failed."""
        errors: list[Exception] = []

        def run_exchange() -> None:
            own_message = create_message()
            self._phase = _Phase.REPORT
            messages = self._ranks.gather_values(own_message)
            errors.extend(value for phase, value in messages if phase is _Phase.FAILURE)
            if own_message.phase is _Phase.FAILURE:
                source.stop_workers()
            elif all(phase is own_message.phase for phase, _ in messages):
                values = [value for _, value in messages]
                self._phase = self._apply_messages(own_message.phase, values, epoch, source)

        interrupt = self._ranks.run_collectives(run_exchange)
        if type(interrupt) is RuntimeError and "DataLoader worker" in str(interrupt):
            self._worker_error = interrupt  # From PyTorch's SIGCHLD handler. All ranks raise it.
        elif interrupt:
            raise interrupt
        return errors[0] if errors else None

    def _apply_messages(
        self, phase: _Phase, values: list[Any], epoch: Epoch, source: BatchSource
    ) -> _Phase:
        """Return the next phase."""
        if phase is _Phase.REPORT:
            return self._apply_reports(values, source)
        if phase is _Phase.POLL:
            return self._receive_round(epoch, source)
        if phase is _Phase.LOAD:
            return self._apply_load_outcomes(set(values), epoch)
        epoch.has_ended = True
        return _Phase.REPORT

    def _create_report(self, epoch: Epoch, options: BatchOptions) -> _Message:
        table, plan, batch_size = self._sample_table, self._plan, options.batch_size
        self._epoch = epoch
        # Loaded samples outlast their epoch. Else short epochs would transform them again and
        # again, and a random transform would omit all of them in the end.
        batch_format = batch_size, options.drop_last, options.collate
        if self._batch_format and batch_format[:2] != self._batch_format[:2]:
            self._release_samples(lambda _: True)
        elif batch_format != self._batch_format:
            self._release_samples(set(plan.get_ready_keys()).__contains__)
        self._batch_format = batch_format
        if not epoch.has_begun:
            epoch.has_begun = True
            self._uncommitted_keys += table.begin_epoch()
        self._late_keys += table.take_late_keys()
        report = RankReport(
            self._uncommitted_keys,
            self._released_keys + plan.list_planned_keys(),
            plan.count_held_samples(batch_size),
            plan.count_due_replays(),
            self._late_keys,
            table.has_uncommitted_keys() or bool(plan.count_held_samples(batch_size)),
            self._rollback_count,
        )
        return _Message(_Phase.REPORT, report)

    def _release_samples(self, is_obsolete: Callable[[SampleKey], bool]) -> None:
        self._released_keys += self._plan.release_loaded_samples(is_obsolete)

    def _apply_reports(self, reports: list[RankReport], source: BatchSource) -> _Phase:
        options = source.options
        self.planner.apply_reports(reports, options.shuffle)
        self._uncommitted_keys, self._released_keys, self._late_keys = [], [], []
        self._plan.cancel_planned_batches()
        source.stop_prefetching()
        if late_keys := {key[:2] for report in reports for key in report.late_keys}:
            self._release_samples(lambda key: key[:2] in late_keys)
        due_replay_count = min(report.due_replay_count for report in reports)
        if due_replay_count:
            self._plan_batches([], due_replay_count, options.batch_size)
            return _Phase.LOAD
        if late_keys:
            return _Phase.REPORT  # The ranks may hold fewer samples now.
        if min(report.held_count for report in reports) >= options.batch_size:
            self._plan_batches([], 0, options.batch_size)
            return _Phase.LOAD
        timeout = options.idle_timeout
        self._idle_deadline = None if timeout is None else time.monotonic() + timeout
        self._is_waiting = False
        return _Phase.POLL

    def _prepare_poll(self, source: BatchSource) -> None:
        """The ranks exchange every poll, so that an idle stream cannot exceed their timeout."""
        table = self._sample_table
        if self._is_waiting:
            # The producer may wait for the capacity of omitted samples, and no batch, so no commit,
            # comes until it continues. Only a loop that trains without commits keeps them.
            if table.has_committed or table.batch_count == 0:
                table.commit_skipped_keys()
                self._flush_acknowledgements()
            time.sleep(_POLL_INTERVAL)
        self.planner.prepare_round(source.options.batch_size, source.options.shuffle)

    def _receive_round(self, epoch: Epoch, source: BatchSource) -> _Phase:
        options = source.options
        share = self.planner.share_round(options.batch_size, options.shuffle, self._idle_deadline)
        if share is None:
            self._is_waiting = True
            return _Phase.POLL
        self._apply_stream_state(share)
        if share.has_batches:
            self._plan_batches(share.keys, 0, options.batch_size)
            return _Phase.LOAD
        epoch.has_ended = not share.has_stream_ended
        return _Phase.FINISH if share.has_stream_ended else _Phase.REPORT

    def _apply_stream_state(self, share: Round) -> None:
        if self._rollback_count is None:
            self._rollback_count = share.initial_rollback_count
        if share.deletion_epoch != self._deletion_epoch:
            self._deletion_epoch = share.deletion_epoch
            self._discard_keys(lambda key: key[2] < share.deletion_epoch)
        self._sample_table.set_stream_ended(share.has_stream_ended)

    def _discard_keys(self, is_obsolete: Callable[[SampleKey], bool]) -> None:
        self._sample_table.discard_keys(is_obsolete)
        self._release_samples(is_obsolete)

    def _plan_batches(self, keys: list[SampleKey], due_replay_count: int, batch_size: int) -> None:
        plan, window = self._plan, self._sample_table.copy_window()

        def plan_replays(batch_count: int) -> None:
            for _ in range(batch_count):
                replayed_keys = self._random.choices(window, k=batch_size) if window else []
                plan.planned_batches.append(PlannedBatch(replayed_keys, is_replay=True))

        window.extend(plan.get_ready_keys())
        plan_replays(self._replay_count if plan.ready_batch else due_replay_count)
        window.extend(plan.get_spare_keys() if keys else [])
        for batch_keys in split_keys(keys, batch_size):
            plan.planned_batches.append(PlannedBatch(batch_keys))
            window.extend(batch_keys)
            plan_replays(self._replay_count)

    def _prepare_finish(self) -> None:
        table = self._sample_table
        if table.has_committed and not table.has_uncommitted_batches():
            table.commit_skipped_keys()  # The loop has no batch left to commit them with.
        self._flush_acknowledgements()

    def _prepare_load(self, source: BatchSource) -> Callable[[], _Message]:
        plan = self._plan
        load = self._load_batch(source) if plan.planned_batches and not plan.ready_batch else None
        rollback_count = self.planner.get_run().rollback_count
        if rollback_count != self._rollback_count:
            backlog = self.planner.list_backlog()
            return functools.partial(self._record_rollback, rollback_count, backlog)
        if load and load.contents.retired_keys and not plan.planned_batches[0].is_replay:
            name, version, _ = load.contents.retired_keys[0]
            _logger.warning(
                '%d samples have retired before their read, such as version %d of "%s"',
                *(len(load.contents.retired_keys), version, name),
            )
        return functools.partial(self._record_load, load)

    def _load_batch(self, source: BatchSource) -> _Load:
        plan, batch_size = self._plan, source.options.batch_size
        rank = self._ranks.get_rank()
        batch, contents = source.load_batch(plan.planned_batches, rank, self._load_count)
        if contents.is_collated:
            # Its commit also covers its omitted and retired samples.
            keys = [key for key in contents.requested_keys if key not in contents.lost_keys]
            planned_batch = plan.planned_batches[0]._replace(keys=keys)
            return _Load(contents, (planned_batch, batch), plan.spare_samples)
        pairs = plan.spare_samples + contents.decode_spare_samples()
        if len(pairs) < batch_size:
            return _Load(contents, None, pairs)
        keys, samples = map(list, zip(*pairs[:batch_size], strict=True))
        ready_batch = PlannedBatch(keys), source.collate_samples(samples)
        return _Load(contents, ready_batch, pairs[batch_size:])

    def _record_rollback(self, rollback_count: int, backlog: Backlog) -> _Message:
        self._discard_keys(lambda key: not is_in_backlog(key, backlog))
        self._rollback_count = rollback_count
        return _Message(_Phase.LOAD, _LoadOutcome.NEEDS_ROUND)

    def _record_load(self, load: _Load | None) -> _Message:
        table, plan = self._sample_table, self._plan
        if load:
            contents, plan.ready_batch, plan.spare_samples = load
            self._load_count += 1
            if not plan.planned_batches.popleft().is_replay:
                self.retired_count += len(contents.retired_keys)
                table.record_skipped_keys(contents.lost_keys, are_lost=True)
                if not contents.is_collated:
                    skipped_keys = contents.omitted_keys + contents.retired_keys
                    table.record_skipped_keys(skipped_keys, are_lost=False)
        if table.has_late_keys() or not (plan.ready_batch or plan.planned_batches):
            return _Message(_Phase.LOAD, _LoadOutcome.NEEDS_ROUND)
        return _Message(
            _Phase.LOAD, _LoadOutcome.READY if plan.ready_batch else _LoadOutcome.LOADING
        )

    def _apply_load_outcomes(self, outcomes: set[_LoadOutcome], epoch: Epoch) -> _Phase:
        if _LoadOutcome.NEEDS_ROUND in outcomes:
            return _Phase.REPORT
        if outcomes == {_LoadOutcome.READY} and self._plan.ready_batch:
            (planned_batch, batch), self._plan.ready_batch = self._plan.ready_batch, None
            epoch.next_pair = self._sample_table.record_batch(planned_batch.get_new_keys()), batch
        return _Phase.LOAD

"""Yields a stream's versions as training batches, and acknowledges those that the caller names."""

from __future__ import annotations

import collections
import dataclasses
import enum
import functools
import itertools
import operator
import random
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple, SupportsIndex

import torch.utils.data

from rostrum._rank_group import RankGroup, describe_rank_failure
from rostrum._round_planner import RankReport, RoundPlanner, is_in_backlog
from rostrum._sample_reader import BatchReader, BatchRequest, LoadedBatch, VersionReader, get_arrays
from rostrum._sample_table import SampleKey, SampleTable
from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError
from rostrum.objects import Object

_COMMIT_USAGE = (
    "commit takes the ids of the trained batches. Since release 0.4, load_batches yields pairs: "
    "write `for batch_id, batch in dataset.load_batches(...)` and `dataset.commit([batch_id])`"
)


class _PlannedBatch(NamedTuple):
    keys: list[SampleKey]
    is_replay: bool = False

    def get_new_keys(self) -> list[SampleKey]:
        return [] if self.is_replay else self.keys


class _LoadOutcome(enum.Enum):
    LOADED = enum.auto()
    EMPTY = enum.auto()
    OBSOLETE_PLAN = enum.auto()  # After a rollback, a late commit or the start of an epoch.


@dataclasses.dataclass(frozen=True)
class _BatchOptions:
    batch_size: int
    idle_timeout: float | None
    shuffle: bool
    collate: Callable[[list[Any]], Any]
    drop_last: bool
    worker_seed: int
    loader_options: dict[str, Any]


def _check_count(parameter: str, value: Any, minimum: int) -> int:
    if not hasattr(value, "__index__") or value < minimum:
        raise InvalidArgumentError(
            f"{parameter} is {value!r}; it must be an integer of at least {minimum}"
        )
    return operator.index(value)


class StreamDataset(torch.utils.data.Dataset):  # type: ignore[misc]
    """The versions of the names that match `pattern`, one sample each, as consumed by `group`.

    `transform` converts an Object to a sample in a DataLoader worker; the default is its `data`.
    Under torch.distributed, every rank of `process_group` creates a dataset and iterates over
    `load_batches`. Rank 0 divides the unacknowledged versions, so that all ranks get the same
    number of batches however uneven the names are. It takes the oldest first, or with `shuffle`
    draws them at random. The group must have no other consumer.

    After each batch of new samples come `replay_count` batches that are drawn at random from the
    rank's last `window` samples. A lost version raises LostError, unless `skip_lost` is set.
    Rolled-back samples are dropped. With `complete_steps`, a sample waits until its step is
    complete, and is acknowledged unread if that never happens.

    A pickled copy starts from the group's acknowledgements, as a restarted process does.
    """

    def __init__(
        self,
        client: Client,
        pattern: str,
        group: str,
        transform: Callable[[Object], Any] | None = None,
        *,
        shuffle: bool = False,
        complete_steps: bool = False,
        window: int = 0,
        replay_count: int = 1,
        skip_lost: bool = False,
        seed: int = 0,
        process_group: Any = None,
    ) -> None:
        window = _check_count("window", window, 0)
        self._client = client
        self._transform = transform or get_arrays
        self._shuffle = shuffle
        self._replay_count = _check_count("replay_count", replay_count, 0) if window else 0
        self._skip_lost = skip_lost
        self._seed = seed
        self._window_size = window
        self._ranks = RankGroup(process_group)
        self._create_planner = functools.partial(
            RoundPlanner, client, pattern, group, self._ranks, seed, complete_steps
        )
        self._reset_progress()

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | dict.fromkeys(["_planner", "_sample_table", "_fetch_lock"])

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__ = state
        self._reset_progress()

    def __getitem__(self, key: tuple[str, int]) -> Any:
        return self._transform(self._client.get(*key))

    def __len__(self) -> int:
        raise TypeError(
            "a stream has no length; iterate over load_batches(), which creates the DataLoader"
        )

    def load_batches(
        self,
        batch_size: int = 1,
        *,
        idle_timeout: float | None = None,
        shuffle: bool | None = None,
        collate_fn: Callable[[list[Any]], Any] | None = None,
        drop_last: bool = False,
        generator: Any = None,
        **loader_options: Any,
    ) -> BatchLoader:
        """Return an iterable of `(batch_id, batch)`, on which each `iter()` begins an epoch.

        An epoch starts with the samples that the previous one yielded and no commit has covered.
        It ends on all ranks together, when the remaining versions cannot fill a batch on every rank
        and the stream is closed or `idle_timeout` seconds have passed. Those stay unacknowledged.

        `shuffle` overrides the dataset's setting. With `drop_last`, a batch that lacks a retired or
        lost sample is filled again instead of being yielded. `loader_options` are those of
        DataLoader, such as `num_workers`. Batches arrive in order, whatever `in_order` is.
        """
        batch_size = _check_count("batch_size", batch_size, 1)
        for option in {"sampler", "batch_sampler"} & loader_options.keys():
            if loader_options.pop(option) is not None:
                raise InvalidArgumentError(f"{option} is set, but the dataset chooses its samples")
        loader_options.pop("in_order", None)
        loader_options.setdefault("persistent_workers", bool(loader_options.get("num_workers")))
        self._ranks.create_private_group()
        options = _BatchOptions(
            batch_size,
            idle_timeout,
            self._shuffle if shuffle is None else shuffle,
            collate_fn or torch.utils.data.default_collate,
            drop_last,
            torch.initial_seed() if generator is None else generator.initial_seed(),
            loader_options,
        )
        return BatchLoader(self, options)

    def commit(self, batch_ids: Iterable[SupportsIndex] | None = None, **options: Any) -> None:
        """Acknowledge the samples of exactly these batches, which this rank has trained on.

        Call it once the model is saved. An id may be from an earlier epoch, and may repeat. After
        an error, repeat the call. Samples in the window are acknowledged when they leave it, or the
        closed stream has ended.
        """
        if options or not isinstance(batch_ids, Iterable):
            raise TypeError(_COMMIT_USAGE)
        try:
            checked_ids = [operator.index(batch_id) for batch_id in batch_ids]
        except TypeError as error:
            raise TypeError(f"{error}: {_COMMIT_USAGE}") from error
        self._sample_table.record_commit(checked_ids)
        self._sample_table.flush_acknowledgements(self._planner.acknowledge_samples)

    def _reset_progress(self) -> None:
        self._planner = self._create_planner()
        self._sample_table = SampleTable(self._window_size)
        self._fetch_lock = threading.Lock()
        self._random = random.Random(self._seed)
        self._planned_batches = collections.deque[_PlannedBatch]()
        self._returned_keys: list[SampleKey] = []
        self._rollback_count: int | None = None
        self._deletion_epoch = 0

    def _begin_epoch(self, options: _BatchOptions) -> bool:
        """Return whether the epoch can have a batch."""
        if self._planner.is_epoch_empty(options.batch_size):
            return False
        self._returned_keys += self._sample_table.begin_epoch()
        return True

    def _plan_round(self, options: _BatchOptions) -> collections.deque[_PlannedBatch]:
        """Replace the rest of the plan, on all ranks. No batches mean the end of the epoch."""
        sample_table, old_plan, batch_size = (
            self._sample_table,
            self._planned_batches,
            options.batch_size,
        )
        report = RankReport(
            self._returned_keys,
            [key for batch in old_plan for key in batch.get_new_keys()],
            sample_table.take_late_keys(),
            sample_table.has_uncommitted_keys(),
            self._rollback_count,
        )
        self._planned_batches = plan = collections.deque[_PlannedBatch]()
        self._returned_keys = []
        self._planner.exchange_reports(report, options.shuffle)

        def plan_replays(window: collections.deque[SampleKey], batch_count: int) -> None:
            for _ in range(batch_count):
                keys = self._random.choices(window, k=batch_size) if window else []
                plan.append(_PlannedBatch(keys, is_replay=True))

        if due_replays := list(itertools.takewhile(lambda batch: batch.is_replay, old_plan)):
            plan_replays(sample_table.copy_window(), len(due_replays))
            return plan
        share = self._planner.wait_for_round(batch_size, options.shuffle, options.idle_timeout)
        if self._rollback_count is None:
            self._rollback_count = share.initial_rollback_count
        if share.deletion_epoch != self._deletion_epoch:
            self._deletion_epoch = share.deletion_epoch
            sample_table.discard_keys(lambda key: key[2] < share.deletion_epoch)
        sample_table.set_stream_ended(share.has_stream_ended)
        if share.has_stream_ended:
            sample_table.flush_acknowledgements(self._planner.acknowledge_samples)
        window = sample_table.copy_window()
        for start in range(0, len(share.keys), batch_size):
            plan.append(_PlannedBatch(share.keys[start : start + batch_size]))
            window.extend(plan[-1].keys)
            plan_replays(window, self._replay_count)
        return plan

    def _list_requests(
        self, plan: Iterable[_PlannedBatch], options: _BatchOptions
    ) -> list[BatchRequest]:
        """A batch's seed depends on its index among this rank's batches, and not on its round."""
        seeds = options.worker_seed, self._ranks.get_rank()
        return [
            BatchRequest(batch.keys, hash((*seeds, index)) % 2**63)
            for index, batch in enumerate(plan, self._sample_table.batch_count)
        ]

    def _load_round(
        self, plan: collections.deque[_PlannedBatch], loaded_batches: Iterator[LoadedBatch]
    ) -> Iterator[tuple[int, Any]]:
        """Yield each batch once every rank has loaded its own. End if the plan is obsolete."""
        while plan and plan is self._planned_batches:
            try:
                batch, lost_indexes, omitted_indexes = next(loaded_batches)
                outcome = _LoadOutcome.EMPTY if batch is None else _LoadOutcome.LOADED
                if self._handle_rollback() or self._sample_table.has_late_keys():
                    outcome = _LoadOutcome.OBSOLETE_PLAN
            except Exception as error:
                self._ranks.gather_values(describe_rank_failure(error))
                raise
            outcomes = self._gather_outcomes(outcome)
            if _LoadOutcome.OBSOLETE_PLAN in outcomes:
                return
            is_yielded = outcomes == {_LoadOutcome.LOADED}
            if plan[0].is_replay:
                new_keys = []
            else:
                # A yielded batch includes its omitted samples, so that its commit covers them.
                new_keys = self._skip_keys(
                    plan[0].keys, lost_indexes, [] if is_yielded else omitted_indexes
                )
                if not is_yielded and self._has_remaining_keys(new_keys):
                    plan[0] = _PlannedBatch(new_keys)
                    return  # The next round divides them again.
            plan.popleft()
            if is_yielded:
                yield self._sample_table.record_batch(new_keys), batch

    def _skip_keys(
        self, keys: list[SampleKey], lost_indexes: list[int], omitted_indexes: list[int]
    ) -> list[SampleKey]:
        """Return the keys at the other indexes."""
        self._sample_table.record_skipped_keys(
            (keys[index] for index in lost_indexes), are_lost=True
        )
        self._sample_table.record_skipped_keys(
            (keys[index] for index in omitted_indexes), are_lost=False
        )
        skipped_indexes = {*lost_indexes, *omitted_indexes}
        return [key for index, key in enumerate(keys) if index not in skipped_indexes]

    def _has_remaining_keys(self, keys: list[SampleKey]) -> bool:
        return any(self._ranks.gather_values(bool(keys)))

    def _gather_outcomes(self, outcome: _LoadOutcome) -> set[Any]:
        """Return the outcomes of all ranks, or raise another rank's error."""
        outcomes: list[Any] = self._ranks.gather_values(outcome)
        for other in outcomes:
            if isinstance(other, Error):
                raise other
        return {
            _LoadOutcome.OBSOLETE_PLAN if isinstance(other, RankReport) else other
            for other in outcomes
        }

    def _handle_rollback(self) -> bool:
        """After a rollback, remove its samples from the window, and return True."""
        rollback_count = self._planner.get_run().rollback_count
        if rollback_count == self._rollback_count:
            return False
        backlog = self._planner.list_backlog()
        self._sample_table.discard_keys(lambda key: not is_in_backlog(key, backlog))
        self._rollback_count = rollback_count
        return True


def _keep_batch(batch: LoadedBatch) -> LoadedBatch:
    return batch


class BatchLoader:
    """The result of `StreamDataset.load_batches`. Each `iter()` begins an epoch."""

    def __init__(self, dataset: StreamDataset, options: _BatchOptions) -> None:
        self.dataset = dataset
        self._options = options
        self._requests: list[BatchRequest] = []  # Of the current round.
        self._loader = self._create_loader()

    def __reduce__(self) -> tuple[Any, ...]:
        return BatchLoader, (self.dataset, self._options)

    def __iter__(self) -> Iterator[tuple[int, Any]]:
        self.dataset._ranks.create_private_group()
        return _EpochIterator(self)

    def _create_loader(self) -> Any:
        dataset, options = self.dataset, self._options
        reader = BatchReader(
            VersionReader(dataset._client),
            dataset._transform,
            options.collate,
            dataset._skip_lost,
            options.drop_last,
        )
        return torch.utils.data.DataLoader(
            reader,
            batch_size=None,
            sampler=self._requests,
            collate_fn=_keep_batch,
            # Each round would otherwise draw a seed from the generator of the training.
            generator=torch.Generator().manual_seed(options.worker_seed),
            **options.loader_options,
        )

    def _generate_batches(self) -> Iterator[tuple[int, Any]]:
        while plan := self.dataset._plan_round(self._options):
            self._requests[:] = self.dataset._list_requests(plan, self._options)
            try:
                yield from self.dataset._load_round(plan, iter(self._loader))
            except RuntimeError:
                self._loader = self._create_loader()  # A persistent worker may have died.
                raise


class _EpochIterator:
    """Its epoch begins with its first batch. After an error, it continues with the same batch."""

    def __init__(self, loader: BatchLoader) -> None:
        self._loader = loader
        self._batches: Iterator[tuple[int, Any]] | None = None

    def __iter__(self) -> _EpochIterator:
        return self

    def __next__(self) -> tuple[int, Any]:
        loader = self._loader
        with loader.dataset._fetch_lock:
            if self._batches is None:
                can_have_batch = loader.dataset._begin_epoch(loader._options)
                self._batches = loader._generate_batches() if can_have_batch else iter(())
            try:
                return next(self._batches)
            except StopIteration:
                raise
            except BaseException:
                self._batches = loader._generate_batches()
                raise

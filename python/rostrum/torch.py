"""Trains PyTorch models from a stream, and stores their state. Importing it imports PyTorch."""

from __future__ import annotations

import collections
import enum
import functools
import itertools
import random
import warnings
from collections.abc import Callable, Generator, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch.utils.data

from rostrum._arrays import find_extension_name
from rostrum._batch_iterator import BatchIterator
from rostrum._payload import decode_payload
from rostrum._round_planner import ReturnedKeys, RoundPlanner, SampleKey, is_in_backlog
from rostrum._sample_ledger import SampleLedger
from rostrum._training_state import convert_to_tensor, get_state, put_state
from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError, LostError, NotFoundError, RetiredError
from rostrum.objects import DEFAULT_TIMEOUT, Object, decode_info_fields

__all__ = ["StreamDataset", "get_state", "put_state"]


class _PlannedBatch(NamedTuple):
    keys: list[SampleKey]
    is_replay: bool = False

    def get_new_keys(self) -> list[SampleKey]:
        return [] if self.is_replay else self.keys


class _LoadOutcome(enum.Enum):
    LOADED = enum.auto()
    EMPTY = enum.auto()
    ROLLED_BACK = enum.auto()
    NEW_ITERATION = enum.auto()  # That rank plans a round instead of loading a batch.


class _LostSample:
    """Replaces a sample that `skip_lost` skips."""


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
        self._reader = _SampleReader(client, transform, skip_lost)
        self._planner = RoundPlanner(client, pattern, group, process_group, seed, complete_steps)
        self._shuffle = shuffle
        self._replay_count = replay_count if window else 0
        self._random = random.Random(seed)
        self._planned_batches: collections.deque[_PlannedBatch] = collections.deque()
        self._ledger = SampleLedger(window)
        self._rollback_count = 0

    def __getitem__(self, key: tuple[str, int]) -> Any:
        sample = self._reader[SampleKey(*key)]
        return None if isinstance(sample, _LostSample) else sample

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
        collate_fn: Callable[[list[Any]], Any] = torch.utils.data.default_collate,
        **loader_options: Any,
    ) -> Iterator[Any]:
        """Yield batches from a DataLoader with `loader_options`, such as `num_workers`.

        Ends on all ranks together, when the remaining versions cannot fill a batch on every rank
        and the stream is closed or `idle_timeout` seconds have passed. Those stay unacknowledged.
        `shuffle` overrides the dataset's setting. Batches arrive in order, whatever `in_order` is.
        """
        if batch_size < 1:
            raise InvalidArgumentError(f"batch_size is {batch_size}; it must be at least 1")
        self._planner.create_process_group()
        loader_options.pop("in_order", None)
        round_batches: list[list[SampleKey]] = []
        create_loader = functools.partial(
            torch.utils.data.DataLoader,
            self._reader,
            batch_sampler=round_batches,
            collate_fn=functools.partial(_collate_available_samples, collate_fn),
            **{"persistent_workers": bool(loader_options.get("num_workers")), **loader_options},
        )
        loader = create_loader()
        should_shuffle = self._shuffle if shuffle is None else shuffle

        def generate_batches() -> Generator[Any, None, None]:
            nonlocal loader
            while plan := self._plan_round(batch_size, should_shuffle, idle_timeout):
                round_batches[:] = [batch.keys for batch in plan]
                try:
                    yield from self._load_round(plan, iter(loader))
                except RuntimeError:
                    loader = create_loader()  # One of its persistent workers may have died.
                    raise
            # The next collective after the end needs every rank to begin another iteration.
            counter = self._ledger.counter
            states = self._planner.gather_values((counter.is_wrapped, counter.yielded_count))
            # The counts differ if a rank has kept its wrapper, which the end exhausts for good.
            is_final = self._ledger.has_stream_ended and len(set(states)) > 1
            counter.can_restart = not is_final and all(is_wrapped for is_wrapped, _ in states)

        return BatchIterator(self._ledger, generate_batches)

    def commit(self, batch_count: int | None = None) -> None:
        """Acknowledge the samples that this rank has trained on.

        Call it on every rank after a step, once the model is saved. `batch_count` is the number of
        batches of the current iteration that are trained. By default, those are all that the
        caller's for statement has received. If anything else takes them, it is at most one more.
        Samples in the window are acknowledged after they leave it, or the closed stream has ended.
        """
        ledger = self._ledger
        counter = ledger.counter
        counter.indirect_loop.release_discarded_wrapper()
        if batch_count is not None:
            batch_count = counter.lightning_epoch.convert_batch_count(batch_count)
        if batch_count is None:
            ledger.return_batches(counter.skip_abandoned_batches())
            ledger.return_incomplete_group()
            counter.record_commit()
        elif 0 <= batch_count <= counter.yielded_count:
            counter.trained_count = max(counter.trained_count, batch_count)
        else:
            raise InvalidArgumentError(
                f"batch_count is {batch_count}; this iteration has yielded {counter.yielded_count}"
            )
        untrained_count = counter.yielded_count - counter.trained_count
        if batch_count is None and untrained_count > 1:
            warnings.warn(
                "commit() omits several batches that may only be prefetched; pass batch_count",
                stacklevel=2,
            )
        counter.has_unfinished_commit = True
        ledger.record_commit(covers_earlier_iterations=batch_count is None)
        for keys in (ledger.consumed_keys, ledger.lost_keys):
            acknowledged_keys = keys.copy()  # A prefetching thread can add more meanwhile.
            self._planner.acknowledge_samples(acknowledged_keys, are_lost=keys is ledger.lost_keys)
            keys.difference_update(acknowledged_keys)
        counter.has_unfinished_commit = False

    def _plan_round(
        self, batch_size: int, shuffle: bool, idle_timeout: float | None
    ) -> collections.deque[_PlannedBatch]:
        """Replace the rest of the plan, on all ranks. No batches mean the end of the iteration."""
        ledger, old_plan = self._ledger, self._planned_batches
        self._planned_batches = plan = collections.deque[_PlannedBatch]()
        self._planner.return_keys(
            ledger.take_returned_keys(key for batch in old_plan for key in batch.get_new_keys())
        )

        def plan_replays(window: collections.deque[SampleKey], batch_count: int) -> None:
            for _ in range(batch_count):
                keys = self._random.choices(window, k=batch_size) if window else []
                plan.append(_PlannedBatch(keys, is_replay=True))

        if due_replays := list(itertools.takewhile(lambda batch: batch.is_replay, old_plan)):
            plan_replays(ledger.copy_window(), len(due_replays))
            return plan
        assignment = self._planner.wait_for_round(batch_size, shuffle, idle_timeout)
        ledger.has_stream_ended = assignment.is_stream_closed and not assignment.keys
        ledger.discard_keys(lambda key: (key.epoch or 0) < assignment.deletion_epoch)
        window = ledger.copy_window()
        for start in range(0, len(assignment.keys), batch_size):
            plan.append(_PlannedBatch(assignment.keys[start : start + batch_size]))
            window.extend(plan[-1].keys)
            plan_replays(window, self._replay_count)
        return plan

    def _load_round(
        self, plan: collections.deque[_PlannedBatch], loaded_batches: Iterator[Any]
    ) -> Iterator[Any]:
        """Yield each batch once every rank has loaded its own. End if the plan is obsolete."""
        while plan and plan is self._planned_batches:
            try:
                batch, lost_indexes = next(loaded_batches)
                outcome = _LoadOutcome.EMPTY if batch is None else _LoadOutcome.LOADED
                if self._handle_rollback():
                    outcome = _LoadOutcome.ROLLED_BACK
            except Exception as error:
                error_type = type(error) if isinstance(error, Error) else Error
                self._planner.gather_values(error_type(f"another rank failed: {error!r}"))
                raise
            outcomes = self._gather_outcomes(outcome)
            if outcomes & {_LoadOutcome.ROLLED_BACK, _LoadOutcome.NEW_ITERATION}:
                return
            keys = plan[0].get_new_keys()
            new_keys = [key for index, key in enumerate(keys) if index not in lost_indexes]
            self._ledger.lost_keys.update(set(keys).difference(new_keys))
            if outcome is _LoadOutcome.EMPTY:
                self._ledger.consumed_keys.update(new_keys)
                new_keys = []
            if len(outcomes) > 1 and not plan[0].is_replay:
                # Only some ranks have a batch, so their samples are divided again.
                plan[0] = _PlannedBatch(new_keys)
                return
            plan.popleft()
            if _LoadOutcome.EMPTY not in outcomes:
                self._ledger.record_batch(new_keys)
                yield batch

    def _gather_outcomes(self, outcome: _LoadOutcome) -> set[Any]:
        """Return the outcomes of all ranks, or raise another rank's error."""
        outcomes: list[Any] = self._planner.gather_values(outcome)
        for other in outcomes:
            if isinstance(other, Error):
                raise other
        return {
            _LoadOutcome.NEW_ITERATION if isinstance(other, ReturnedKeys) else other
            for other in outcomes
        }

    def _handle_rollback(self) -> bool:
        """After a rollback, remove its samples from the window, and return True."""
        rollback_count = self._planner.get_run().rollback_count
        if rollback_count == self._rollback_count:
            return False
        backlog = self._planner.list_backlog()
        self._ledger.discard_keys(lambda key: not is_in_backlog(key, backlog))
        self._rollback_count = rollback_count
        return True


class _SampleReader:
    """The part of a dataset that DataLoader workers receive. It has no mutable state."""

    def __init__(
        self, client: Client, transform: Callable[[Object], Any] | None, skip_lost: bool
    ) -> None:
        self._client = client
        self._transform = transform or _get_arrays
        self._skipped_errors = (RetiredError, NotFoundError, *([LostError] if skip_lost else []))

    def __getitem__(self, key: SampleKey) -> Any:
        try:
            info, payload = self._client._native.get_sample(
                key.name, (key.version, None, None), key.epoch, DEFAULT_TIMEOUT
            )
        except self._skipped_errors as error:
            return _LostSample() if isinstance(error, LostError) else None
        return self._transform(Object(*decode_info_fields(info), decode_payload(payload)))


def _get_arrays(version: Object) -> Any:
    def convert_array(data: Any) -> Any:
        array = np.asarray(data)
        return convert_to_tensor(array) if find_extension_name(array.dtype) else array

    if isinstance(version.data, dict):
        return {name: convert_array(array) for name, array in version.data.items()}
    return convert_array(version.data)


def _collate_available_samples(
    collate: Callable[[list[Any]], Any], samples: list[Any]
) -> tuple[Any, list[int]]:
    """Return the batch, or None if it is empty, and the indexes of the lost samples."""
    lost_indexes = [index for index, item in enumerate(samples) if isinstance(item, _LostSample)]
    available_samples = [item for item in samples if not isinstance(item, _LostSample | None)]
    return collate(available_samples) if available_samples else None, lost_indexes

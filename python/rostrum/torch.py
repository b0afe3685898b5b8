"""Trains PyTorch models from a stream, and stores their state. Importing it imports PyTorch."""

from __future__ import annotations

import collections
import functools
import random
import warnings
from collections.abc import Callable, Generator, Iterator
from typing import Any

import numpy as np
import torch.utils.data

from rostrum._arrays import find_extension_name
from rostrum._batch_counter import BatchCounter, BatchIterator
from rostrum._round_planner import Round, RoundPlanner, SampleKey, is_in_backlog
from rostrum._training_state import convert_to_tensor, get_state, put_state
from rostrum.client import Client
from rostrum.errors import InvalidArgumentError, LostError, NotFoundError, RetiredError
from rostrum.objects import Object

__all__ = ["StreamDataset", "get_state", "put_state"]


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
        self._window: collections.deque[SampleKey] = collections.deque(maxlen=window)
        # A batch's keys move through these three in order.
        self._planned_batches: collections.deque[list[SampleKey]] = collections.deque()
        self._yielded_batches: collections.deque[list[SampleKey]] = collections.deque()
        self._trained_keys: set[SampleKey] = set()
        self._counter = BatchCounter()
        self._rollback_count = 0

    def __getitem__(self, key: tuple[str, int]) -> Any:
        return self._reader[SampleKey(*key)]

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
        loader_options.pop("in_order", None)
        round_batches: list[list[SampleKey]] = []
        loader = torch.utils.data.DataLoader(
            self._reader,
            batch_sampler=round_batches,
            collate_fn=functools.partial(_collate_available_samples, collate_fn),
            **{"persistent_workers": bool(loader_options.get("num_workers")), **loader_options},
        )
        should_shuffle = self._shuffle if shuffle is None else shuffle
        wait_for_round = functools.partial(
            self._planner.wait_for_round, batch_size, should_shuffle, idle_timeout
        )
        borrow_keys = functools.partial(self._planner.borrow_keys, batch_size, idle_timeout)

        def generate_batches() -> Generator[Any, None, None]:
            batch = None
            while self._planned_batches or self._plan_round(wait_for_round(), batch_size):
                round_batches[:] = self._planned_batches
                for loaded_batch in loader:
                    if self._handle_rollback(borrow_keys):
                        break  # Discards what the loader has prefetched.
                    keys = self._planned_batches.popleft()
                    if loaded_batch is None and self._planner.count_ranks() == 1:
                        self._trained_keys.update(keys)
                        continue
                    # If all samples have vanished, repeating a batch keeps the step counts equal.
                    batch = batch if loaded_batch is None else loaded_batch
                    if batch is None:
                        raise RetiredError(
                            f"every version of the first batch is retired or lost: {keys}"
                        )
                    self._yielded_batches.append(keys)
                    yield batch

        return BatchIterator(self._begin_iteration, generate_batches)

    def commit(self, batch_count: int | None = None) -> None:
        """Acknowledge the samples that this rank has trained on.

        Call it on every rank after a step, once the model is saved. `batch_count` is the number of
        batches of the current iteration that are trained. By default, those are all that the
        caller's for statement has received. If anything else takes them, it is at most one more.
        Samples in the window are acknowledged after they leave it, or the closed stream has ended.
        """
        counter = self._counter
        if batch_count is None:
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
        while len(self._yielded_batches) > untrained_count:
            self._trained_keys.update(self._yielded_batches.popleft())
        keys = self._trained_keys.difference(self._window, *self._planned_batches)
        self._planner.acknowledge_samples(keys)
        self._trained_keys -= keys

    def _handle_rollback(self, borrow_keys: Callable[[], list[SampleKey]]) -> bool:
        """After a rollback, remove its samples from the window and the plan, and return True."""
        rollback_count = self._planner.get_run().rollback_count
        if rollback_count == self._rollback_count:
            return False
        is_live = functools.partial(is_in_backlog, backlog=self._planner.list_backlog())
        self._window = collections.deque(filter(is_live, self._window), self._window.maxlen)
        batches = [list(filter(is_live, keys)) for keys in self._planned_batches]
        # The other ranks take every step of the round.
        can_borrow = self._planner.count_ranks() > 1
        for keys in batches:
            if can_borrow and not keys:
                keys.extend(borrow_keys())
                can_borrow = bool(keys)
        self._planned_batches = collections.deque(batches)
        self._rollback_count = rollback_count
        return True

    def _begin_iteration(self) -> BatchCounter:
        if self._counter.is_plain_loop():
            self._trained_keys.update(*self._yielded_batches)
        elif len(self._yielded_batches) == self._counter.max_prefetch_count == 1:
            # A framework drops its prefetched batch at the end of an epoch.
            self._planned_batches.appendleft(self._yielded_batches[0])
        self._yielded_batches.clear()
        self._counter = BatchCounter()
        return self._counter

    def _plan_round(self, plan: Round, batch_size: int) -> bool:
        while self._window and (self._window[0].epoch or 0) < plan.deletion_epoch:
            self._window.popleft()
        for start in range(0, len(plan.keys), batch_size):
            self._planned_batches.append(plan.keys[start : start + batch_size])
            self._window.extend(self._planned_batches[-1])
            for _ in range(self._replay_count):
                self._planned_batches.append(self._random.choices(self._window, k=batch_size))
        if not plan.keys and plan.is_stream_closed:
            self._window.clear()
        return bool(plan.keys)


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
            version = self._client.get(key.name, key.version, epoch=key.epoch)
        except self._skipped_errors:
            return None
        return self._transform(version)


def _get_arrays(version: Object) -> Any:
    def convert_array(data: Any) -> Any:
        array = np.asarray(data)
        return convert_to_tensor(array) if find_extension_name(array.dtype) else array

    if isinstance(version.data, dict):
        return {name: convert_array(array) for name, array in version.data.items()}
    return convert_array(version.data)


def _collate_available_samples(collate: Callable[[list[Any]], Any], samples: list[Any]) -> Any:
    available_samples = [sample for sample in samples if sample is not None]
    return collate(available_samples) if available_samples else None

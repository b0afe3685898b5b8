"""Trains PyTorch models from a stream. Only this module imports PyTorch."""

from __future__ import annotations

import collections
import concurrent.futures
import functools
import heapq
import itertools
import random
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

import numpy as np
import torch.distributed
import torch.utils.data

from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError, LostError, RetiredError
from rostrum.objects import Backlog, Object

# (name, version)
_Key: TypeAlias = tuple[str, int]

_POLL_INTERVAL = 0.1
# The loader's prefetch restarts after each round, and a round's keys are broadcast at once.
_MAX_BATCHES_PER_ROUND = 64


class StreamDataset(torch.utils.data.Dataset):  # type: ignore[misc]
    """The versions of the names that match `pattern`, one sample each, as consumed by `group`.

    `transform` converts an Object to a sample in a DataLoader worker; the default is its `data`.
    Under torch.distributed, every rank of `process_group` creates a dataset and iterates over
    `load_batches`. Rank 0 divides the unacknowledged versions, so that all ranks get the same
    number of batches however uneven the names are. The group must have no other consumer.

    After each batch of new samples come `replay_count` batches that are drawn at random from the
    rank's last `window` samples. A lost version raises LostError, unless `skip_lost` is set.
    """

    def __init__(
        self,
        client: Client,
        pattern: str,
        group: str,
        transform: Callable[[Object], Any] | None = None,
        *,
        window: int = 0,
        replay_count: int = 1,
        skip_lost: bool = False,
        seed: int = 0,
        process_group: Any = None,
    ) -> None:
        self._reader = _SampleReader(client, transform, skip_lost)
        self._planner = _RoundPlanner(client, pattern, group, process_group)
        self._acknowledge = functools.partial(client.ack, group=group)
        self._replay_count = replay_count if window else 0
        self._random = random.Random(seed)
        self._window: collections.deque[_Key] = collections.deque(maxlen=window)
        self._planned_batches: collections.deque[list[_Key]] = collections.deque()
        self._consumed_keys: set[_Key] = set()

    def __getitem__(self, key: _Key) -> Any:
        return self._reader[key]

    def __len__(self) -> int:
        raise TypeError(
            "a stream has no length; iterate over load_batches(), which creates the DataLoader"
        )

    def load_batches(
        self,
        batch_size: int = 1,
        *,
        idle_timeout: float | None = None,
        collate_fn: Callable[[list[Any]], Any] = torch.utils.data.default_collate,
        **loader_options: Any,
    ) -> Iterator[Any]:
        """Yield batches from a DataLoader with `loader_options`, such as `num_workers`.

        Ends on all ranks together, when the remaining versions cannot fill a batch on every rank
        and the stream is closed or `idle_timeout` seconds have passed. Those stay unacknowledged.
        """
        if batch_size < 1:
            raise InvalidArgumentError(f"batch_size is {batch_size}; it must be at least 1")
        round_batches: list[list[_Key]] = []
        loader = torch.utils.data.DataLoader(
            self._reader,
            batch_sampler=round_batches,
            collate_fn=functools.partial(_collate_available_samples, collate_fn),
            **{"persistent_workers": bool(loader_options.get("num_workers")), **loader_options},
        )
        batch = None
        while self._planned_batches or self._plan_round(batch_size, idle_timeout):
            round_batches[:] = self._planned_batches
            for loaded_batch in loader:
                keys = self._planned_batches.popleft()
                # If all samples have vanished, repeating a batch keeps the step counts equal.
                batch = batch if loaded_batch is None else loaded_batch
                if batch is None:
                    raise RetiredError(
                        f"every version of the first batch is retired or lost: {keys}"
                    )
                self._consumed_keys.update(keys)
                yield batch

    def commit(self) -> None:
        """Acknowledge the samples that `load_batches` has yielded on this rank.

        Call it on every rank once the model is saved. Prefetched samples are not acknowledged, and
        those in the window only after they have left it or the iteration has ended.
        """
        keys = self._consumed_keys.difference(self._window, *self._planned_batches)
        # Concurrent acknowledgements share their log syncs.
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda key: self._acknowledge(*key), keys))
        self._consumed_keys -= keys

    def _plan_round(self, batch_size: int, idle_timeout: float | None) -> bool:
        keys = self._planner.wait_for_keys(batch_size, idle_timeout)
        for start in range(0, len(keys), batch_size):
            self._planned_batches.append(keys[start : start + batch_size])
            self._window.extend(self._planned_batches[-1])
            for _ in range(self._replay_count):
                self._planned_batches.append(self._random.choices(self._window, k=batch_size))
        if not keys:
            self._window.clear()
        return bool(keys)


class _SampleReader:
    """The part of a dataset that DataLoader workers receive. It has no mutable state."""

    def __init__(
        self, client: Client, transform: Callable[[Object], Any] | None, skip_lost: bool
    ) -> None:
        self._client = client
        self._transform = transform or _get_arrays
        self._skipped_errors = (RetiredError, LostError) if skip_lost else (RetiredError,)

    def __getitem__(self, key: _Key) -> Any:
        try:
            version = self._client.get(*key)
        except self._skipped_errors:
            return None
        return self._transform(version)


def _get_arrays(version: Object) -> Any:
    return np.asarray(version.data) if isinstance(version.data, memoryview) else version.data


def _collate_available_samples(collate: Callable[[list[Any]], Any], samples: list[Any]) -> Any:
    available_samples = [sample for sample in samples if sample is not None]
    return collate(available_samples) if available_samples else None


class _RoundPlanner:
    """Divides a group's backlog equally among the ranks. Only rank 0 queries the directory."""

    def __init__(self, client: Client, pattern: str, group: str, process_group: Any) -> None:
        self._list_backlog = functools.partial(client.list_unacknowledged, pattern, group)
        self._process_group = process_group
        self._assigned_versions: dict[str, int] = {}  # The highest of each name.

    def wait_for_keys(self, batch_size: int, idle_timeout: float | None) -> list[_Key]:
        """Return this rank's share of the next round, or no key at the end."""
        group = self._process_group
        rank, rank_count = 0, 1
        if torch.distributed.is_available() and torch.distributed.is_initialized():
            rank, rank_count = (
                torch.distributed.get_rank(group),
                torch.distributed.get_world_size(group),
            )
        deadline = None if idle_timeout is None else time.monotonic() + idle_timeout
        # Every poll is broadcast, so that an idle stream cannot exceed the collective's timeout.
        while True:
            message = [self._poll_keys(batch_size * rank_count, deadline) if rank == 0 else None]
            if rank_count > 1:
                source = 0 if group is None else torch.distributed.get_global_rank(group, 0)
                torch.distributed.broadcast_object_list(message, source, group)
            if isinstance(message[0], Error):
                raise message[0]
            if message[0] is not None:
                return message[0][rank::rank_count]
            time.sleep(_POLL_INTERVAL)

    def _poll_keys(
        self, samples_per_step: int, deadline: float | None
    ) -> list[_Key] | Error | None:
        try:
            backlog = self._list_backlog()
        except Error as error:
            return error
        keys = self._select_keys(backlog, samples_per_step * _MAX_BATCHES_PER_ROUND)
        del keys[len(keys) - len(keys) % samples_per_step :]
        self._assigned_versions.update(keys)
        has_ended = backlog.stream_closed or (deadline is not None and time.monotonic() >= deadline)
        return keys if keys or has_ended else None

    def _select_keys(self, backlog: Backlog, limit: int) -> list[_Key]:
        """Take the oldest unassigned version of each name in turn."""
        ranges = collections.defaultdict(list)
        for name, versions in backlog.ranges:
            start = max(versions.start, self._assigned_versions.get(name, 0) + 1)
            ranges[name].append(range(start, versions.stop))
        queues = [
            zip(itertools.count(), itertools.repeat(name), itertools.chain(*name_ranges))
            for name, name_ranges in ranges.items()
        ]
        return [
            (name, version) for _, name, version in itertools.islice(heapq.merge(*queues), limit)
        ]

"""Divides a group's backlog equally among the ranks of a training job."""

from __future__ import annotations

import atexit
import bisect
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import heapq
import itertools
import random
import time
from collections.abc import Iterable
from typing import Any, NamedTuple, TypeVar

import torch.distributed

from rostrum.client import Client
from rostrum.errors import Error, InvalidArgumentError, NotFoundError
from rostrum.objects import DEFAULT_TIMEOUT, Backlog

_POLL_INTERVAL = 0.1
# The loader's prefetch restarts after each round, and a round's keys are broadcast at once.
_MAX_BATCHES_PER_ROUND = 64
_SHUFFLE_BUFFER_SIZE = 65536

_Value = TypeVar("_Value")


class SampleKey(NamedTuple):
    """A version, with the epoch of the backlog that listed it."""

    name: str
    version: int
    epoch: int | None = None


class ReturnedKeys(NamedTuple):
    """The keys that a rank hands back, to be assigned again."""

    untrained: list[SampleKey]  # They precede the new versions.
    unconfirmed: list[SampleKey]  # They may have been trained, so they follow the new versions.


@dataclasses.dataclass
class Round:
    """No keys mean the end of the iteration."""

    keys: list[SampleKey]
    is_stream_closed: bool
    deletion_epoch: int


def is_in_backlog(key: SampleKey, backlog: Backlog) -> bool:
    index = bisect.bisect_right(
        backlog.ranges, key[:2], key=lambda entry: (entry[0], entry[1].start)
    )
    if index == 0 or backlog.deletion_epoch > (key.epoch or 0):
        return False
    name, versions = backlog.ranges[index - 1]
    return name == key.name and key.version in versions


def _subtract_ranges(
    ranges: list[tuple[str, range]], removed_ranges: list[tuple[str, range]]
) -> list[tuple[str, range]]:
    remaining = collections.defaultdict(list)
    for name, versions in ranges:
        remaining[name].append(versions)
    for name, removed in removed_ranges:
        remaining[name] = [
            part
            for versions in remaining[name]
            for part in (
                range(versions.start, min(versions.stop, removed.start)),
                range(max(versions.start, removed.stop), versions.stop),
            )
            if part
        ]
    return [(name, versions) for name, parts in remaining.items() for versions in parts]


@atexit.register
def _wait_for_collective_threads() -> None:
    """A Gloo thread takes the GIL to free a collective's tensors, which aborts a finalization."""
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        time.sleep(_POLL_INTERVAL)


@functools.lru_cache(maxsize=1)
def _duplicate_group(world: Any) -> Any:
    """Return a group with the ranks and the timeout of the default group `world`."""
    options = {}
    with contextlib.suppress(AttributeError, RuntimeError):  # PyTorch has no public accessor.
        device_types = getattr(world, "_device_types", None)
        backend = world._get_backend(device_types[0]) if device_types else world
        options["timeout"] = backend.options._timeout
    return torch.distributed.new_group(**options)


class RoundPlanner:
    """Rank 0 plans each round, and broadcasts it."""

    def __init__(
        self,
        client: Client,
        pattern: str,
        group: str,
        process_group: Any,
        seed: int,
        complete_steps: bool,
    ) -> None:
        self.list_backlog = functools.partial(client.list_unacknowledged, pattern, group)
        self.get_run = functools.partial(client.get_run, pattern.partition("/")[0])
        self._client = client
        self._group = group
        self._complete_steps = complete_steps
        self._process_group = process_group
        self._uses_all_ranks = process_group is None
        self._random = random.Random(seed)
        self._epoch = 0
        self._listed_versions: dict[str, int] = {}  # The highest of each name.
        self._last_listed_name = ""
        self._unassigned_keys: list[SampleKey] = []
        self._unconfirmed_keys: list[SampleKey] = []

    def create_process_group(self) -> None:
        """Keep a prefetching thread's collectives apart from the model's. All ranks call it."""
        if not self._uses_all_ranks or not torch.distributed.is_available():
            return
        world = torch.distributed.group.WORLD if torch.distributed.is_initialized() else None
        has_peers = world is not None and torch.distributed.get_world_size() > 1
        self._process_group = _duplicate_group(world) if has_peers else None

    def count_ranks(self) -> int:
        is_distributed = torch.distributed.is_available() and torch.distributed.is_initialized()
        return int(torch.distributed.get_world_size(self._process_group)) if is_distributed else 1

    def gather_values(self, value: _Value) -> list[_Value]:
        """Return the `value` of each rank. All ranks must call it."""
        values = [value] * self.count_ranks()
        if len(values) > 1:
            torch.distributed.all_gather_object(values, value, self._process_group)
        return values

    def return_keys(self, keys: ReturnedKeys) -> None:
        """Have later rounds assign `keys` again. All ranks must call it."""
        keys_by_rank: list[Any] = [None]
        # A rank that still loads a batch of the previous round ends that round, and then joins.
        while not all(isinstance(rank_keys, ReturnedKeys) for rank_keys in keys_by_rank):
            keys_by_rank = self.gather_values(keys)
        if self._get_rank() == 0:
            turns = itertools.zip_longest(*(rank_keys.untrained for rank_keys in keys_by_rank))
            self._unassigned_keys[:0] = [key for turn in turns for key in turn if key]
            for rank_keys in keys_by_rank:
                self._unconfirmed_keys += rank_keys.unconfirmed

    def wait_for_round(self, batch_size: int, shuffle: bool, idle_timeout: float | None) -> Round:
        """Return this rank's share of the next round."""
        group = self._process_group
        rank_count = self.count_ranks()
        rank = self._get_rank()
        deadline = None if idle_timeout is None else time.monotonic() + idle_timeout
        # Every poll is broadcast, so that an idle stream cannot exceed the collective's timeout.
        while True:
            message = [
                self._poll_round(batch_size * rank_count, shuffle, deadline) if rank == 0 else None
            ]
            if rank_count > 1:
                source = 0 if group is None else torch.distributed.get_global_rank(group, 0)
                torch.distributed.broadcast_object_list(message, source, group)
            if isinstance(message[0], Error):
                raise message[0]
            if message[0] is not None:
                return dataclasses.replace(message[0], keys=message[0].keys[rank::rank_count])
            time.sleep(_POLL_INTERVAL)

    def acknowledge_samples(self, keys: Iterable[SampleKey], are_lost: bool = False) -> None:
        native = self._client._native
        acknowledge = native.ack_lost_version if are_lost else native.ack_consumed_version

        def acknowledge_sample(key: SampleKey) -> None:
            with contextlib.suppress(NotFoundError):  # The stream was deleted.
                acknowledge(key.name, key.version, self._group, key.epoch or 0, DEFAULT_TIMEOUT)

        keys = list(keys)
        try:
            # Concurrent acknowledgements share their log syncs.
            with concurrent.futures.ThreadPoolExecutor(16) as pool:
                list(pool.map(acknowledge_sample, keys))
        except RuntimeError:  # Executors refuse work once the main thread has returned.
            for key in keys:
                acknowledge_sample(key)

    def _get_rank(self) -> int:
        return int(torch.distributed.get_rank(self._process_group)) if self.count_ranks() > 1 else 0

    def _list_trainable_versions(self) -> Backlog:
        backlog = self.list_backlog()
        if not self._complete_steps:
            return backlog
        if backlog.pending_ranges and self.get_run().id == 0:
            raise InvalidArgumentError("complete_steps needs a stream with a run; call begin_run")
        self.acknowledge_samples(
            key
            for name, versions in backlog.incomplete_ranges
            for version in versions
            if is_in_backlog(key := SampleKey(name, version, backlog.epoch), backlog)
        )
        # A pending version also holds back the later ones of its name, as in a subscription.
        held_ranges = [
            (name, range(versions.start, 2**64)) for name, versions in backlog.pending_ranges
        ]
        backlog.ranges = _subtract_ranges(backlog.ranges, held_ranges + backlog.incomplete_ranges)
        backlog.stream_closed &= not held_ranges
        return backlog

    def _poll_round(
        self, samples_per_step: int, shuffle: bool, deadline: float | None
    ) -> Round | Error | None:
        try:
            backlog = self._list_trainable_versions()
        except Error as error:
            return error
        if backlog.deletion_epoch > self._epoch:
            self._listed_versions.clear()
            self._unassigned_keys.clear()
        self._epoch = backlog.epoch
        max_count = samples_per_step * _MAX_BATCHES_PER_ROUND
        self._update_keys(backlog, max(max_count, _SHUFFLE_BUFFER_SIZE) if shuffle else max_count)
        if len(self._unassigned_keys) < samples_per_step:
            keys = [key for key in self._unconfirmed_keys if is_in_backlog(key, backlog)]
            self._unassigned_keys[:0], self._unconfirmed_keys = keys[:max_count], keys[max_count:]
        if shuffle:
            self._random.shuffle(self._unassigned_keys)
        count = min(len(self._unassigned_keys) // samples_per_step * samples_per_step, max_count)
        keys, self._unassigned_keys = self._unassigned_keys[:count], self._unassigned_keys[count:]
        is_idle = deadline is not None and time.monotonic() >= deadline
        if keys or backlog.stream_closed or is_idle:
            return Round(keys, backlog.stream_closed, backlog.deletion_epoch)
        return None

    def _update_keys(self, backlog: Backlog, max_count: int) -> None:
        """Drop the versions that have retired, and add the oldest new one of each name in turn."""
        new_ranges = collections.defaultdict(list)
        for name, versions in backlog.ranges:
            start = max(versions.start, self._listed_versions.get(name, 0) + 1)
            new_ranges[name].append(range(start, versions.stop))
        keys = [key for key in self._unassigned_keys if is_in_backlog(key, backlog)]
        # The turn continues after the name at which the previous call stopped.
        names = sorted(new_ranges, key=lambda name: (name <= self._last_listed_name, name))
        queues = [
            zip(itertools.count(), itertools.repeat(index), itertools.chain(*new_ranges[name]))
            for index, name in enumerate(names)
        ]
        for _, index, version in itertools.islice(
            heapq.merge(*queues), max(max_count - len(keys), 0)
        ):
            self._last_listed_name = name = names[index]
            keys.append(SampleKey(name, version, backlog.epoch))
            self._listed_versions[name] = version
        self._unassigned_keys = keys

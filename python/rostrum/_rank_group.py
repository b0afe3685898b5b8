"""The collectives of a dataset. Without torch.distributed, the group has one rank."""

from __future__ import annotations

import atexit
import contextlib
import functools
import time
from collections.abc import Callable
from typing import Any, TypeVar

import torch.distributed

from rostrum._interrupts import run_uninterrupted
from rostrum.errors import Error

_Value = TypeVar("_Value")


def _is_distributed() -> bool:
    return bool(torch.distributed.is_available() and torch.distributed.is_initialized())


@functools.cache
def _wait_for_collective_threads_at_exit() -> None:
    """A Gloo thread takes the GIL to free a collective's tensors, which aborts a finalization.

    A dataset's group keeps its threads even after `destroy_process_group`.
    """
    atexit.register(time.sleep, 0.1)


@functools.lru_cache(maxsize=1)
def _duplicate_group(world: Any) -> Any:
    """Return a group with the ranks and the timeout of the default group `world`."""
    options = {}
    with contextlib.suppress(AttributeError, RuntimeError):  # PyTorch has no public accessor.
        device_types = getattr(world, "_device_types", None)
        backend = world._get_backend(device_types[0]) if device_types else world
        options["timeout"] = backend.options._timeout
    return torch.distributed.new_group(**options)


def describe_rank_failure(error: Exception) -> Error:
    """Return what the other ranks raise. `error` itself may not be picklable."""
    error_type = type(error) if isinstance(error, Error) else Error
    return error_type(f"another rank failed: {error!r}")


class RankGroup:
    """The ranks of `process_group`, by default all. Every rank makes the same calls."""

    def __init__(self, process_group: Any) -> None:
        self._process_group = process_group
        self._uses_all_ranks = process_group is None

    def __reduce__(self) -> tuple[Any, ...]:
        return RankGroup, (None if self._uses_all_ranks else self._process_group,)

    def create_private_group(self) -> None:
        """Keep the collectives of a prefetching thread apart from those of the model."""
        if self._uses_all_ranks:
            has_peers = _is_distributed() and torch.distributed.get_world_size() > 1
            world = torch.distributed.group.WORLD if has_peers else None
            self._process_group = _duplicate_group(world) if has_peers else None

    def count_ranks(self) -> int:
        if not _is_distributed():
            return 1
        return int(torch.distributed.get_world_size(self._process_group))

    def get_rank(self) -> int:
        return int(torch.distributed.get_rank(self._process_group)) if _is_distributed() else 0

    def run_collectives(self, function: Callable[[], None]) -> BaseException | None:
        """Like run_uninterrupted. A collective of objects is two calls, which must stay paired."""
        device = torch.cuda.current_device() if torch.cuda.is_initialized() else -1

        def run_on_device() -> None:
            with torch.cuda.device(device):  # NCCL uses the device of the calling thread.
                function()

        return run_uninterrupted(run_on_device)

    def gather_values(self, value: _Value) -> list[_Value]:
        """Return the `value` of each rank."""
        values = [value] * self.count_ranks()
        if len(values) > 1:
            _wait_for_collective_threads_at_exit()
            torch.distributed.all_gather_object(values, value, self._process_group)
        return values

    def broadcast_value(self, value: _Value) -> _Value:
        """Return the `value` of rank 0."""
        values, group = [value], self._process_group
        if self.count_ranks() > 1:
            _wait_for_collective_threads_at_exit()
            source = 0 if group is None else torch.distributed.get_global_rank(group, 0)
            torch.distributed.broadcast_object_list(values, source, group)
        return values[0]

    def has_shared_store(self) -> bool:
        return self.count_ranks() > 1 and torch.distributed.get_backend() != "mpi"

    def agree_on_flag(self, key: str, proposal: bool) -> bool:
        """Return the first rank's `proposal` for `key`, without waiting for any other rank.

        Rank 0 can exit with the store, unless it has read False and so waits in a collective.
        """
        store = torch.distributed.distributed_c10d._get_default_store()
        try:
            return bool(store.compare_set(f"rostrum/{key}", "", str(proposal)) == b"True")
        except RuntimeError:
            if proposal:
                return True
            raise

"""Bounds how many of an iteration's batches have been trained, although a framework prefetches."""

from __future__ import annotations

import collections
import inspect
import threading
import types
import weakref
from collections.abc import Mapping
from typing import Any


def _refer_weakly(batch: Any) -> weakref.ref[Any] | None:
    """Return a reference to the batch's first array, which lives at least as long as the batch."""
    items = batch.values() if isinstance(batch, Mapping) else batch
    if isinstance(batch, Mapping | list | tuple):
        return next(filter(None, map(_refer_weakly, items)), None)
    try:
        return weakref.ref(batch)
    except TypeError:
        return None


class BatchCounter:
    """Counts the batches of one iteration. Every commit is assumed to follow a training step."""

    def __init__(self) -> None:
        self.yielded_count = 0
        self.trained_count = 0
        self.has_ended = False
        # Whether another iterator, such as a framework's fetcher, has taken a batch.
        self.is_wrapped = False
        self._thread_ids: set[int] = set()
        self._last_batches: collections.deque[weakref.ref[Any] | None] = collections.deque(maxlen=2)
        self._count_at_last_commit = 0
        self._max_prefetch_count = 0

    def record_batch(self, batch: Any, receiver: types.CodeType) -> None:
        self.yielded_count += 1
        self._last_batches.append(_refer_weakly(batch))
        self._thread_ids.add(threading.get_ident())
        if receiver.co_flags & inspect.CO_GENERATOR or receiver.co_name == "__next__":
            self.is_wrapped = True
            self._max_prefetch_count = max(self._max_prefetch_count, 1)

    def is_plain_loop(self) -> bool:
        """Whether the caller's own loop takes the batches, and holds only the newest."""
        previous = self._last_batches[0] if len(self._last_batches) == 2 else None
        holds_previous = previous is not None and previous() is not None
        return not (self.is_wrapped or holds_previous or self._uses_other_thread())

    def record_commit(self) -> None:
        """Raise `trained_count` to the number of batches that must have been trained by now."""
        new_count = self.yielded_count - self._count_at_last_commit
        follows_whole_iteration = self.has_ended and self._count_at_last_commit == 0
        self._count_at_last_commit = self.yielded_count
        # An iterator fills its queue before the first step, so some commit has seen all of it.
        self._max_prefetch_count = max(self._max_prefetch_count, new_count - 1)
        if self._uses_other_thread():
            count = self.trained_count + 1
        elif self.is_plain_loop() or follows_whole_iteration:
            count = self.yielded_count
        else:
            count = max(
                self.yielded_count - self._max_prefetch_count, self.trained_count + self.has_ended
            )
        self.trained_count = min(count, self.yielded_count)

    def _uses_other_thread(self) -> bool:
        return bool(self._thread_ids - {threading.get_ident()})

"""Bounds how many of an iteration's batches have been trained, although a framework prefetches."""

from __future__ import annotations

import collections
import dis
import functools
import inspect
import sys
import threading
import traceback
import types
import weakref
from collections.abc import Callable, Generator, Iterator, Mapping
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


def _is_generator(frame: types.FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR)


def _is_creating_iterator(receiver: types.FrameType) -> bool:
    return any(
        frame.f_code.co_name == "__iter__" and not _is_generator(frame)
        for frame, _ in traceback.walk_stack(receiver)
    )


@functools.lru_cache(maxsize=64)
def _is_for_statement(code: types.CodeType, offset: int) -> bool:
    """Whether the instruction at `offset` advances a loop that is not a comprehension."""
    first, *following = (item for item in dis.get_instructions(code) if item.offset >= offset)
    if first.opname != "FOR_ITER":
        return False
    body = [
        item.opname
        for item in following
        if item.offset < first.argval
        and not item.opname.startswith(("JUMP", "POP_", "END_FOR", "EXTENDED_ARG"))
    ]
    return body[-1] not in ("LIST_APPEND", "SET_ADD", "MAP_ADD")


class _TrainingLoop:
    """Detects that for statements take all batches, in a function that also calls commit."""

    def __init__(self, frame: types.FrameType) -> None:
        self._code: types.CodeType | None = frame.f_code
        # A function that returns before any commit may have only buffered the batches.
        self._unconfirmed_frame: types.FrameType | None = frame

    def record_receiver(self, frame: types.FrameType) -> None:
        if frame.f_code is not self._code or not _is_for_statement(frame.f_code, frame.f_lasti):
            self._code = self._unconfirmed_frame = None

    def is_caller(self) -> bool:
        stack = traceback.walk_stack(sys._getframe())
        if any(frame is self._unconfirmed_frame for frame, _ in stack):
            self._unconfirmed_frame = None
        return self._code is not None and self._unconfirmed_frame is None


class BatchCounter:
    """Counts the batches of one iteration. Every commit is assumed to follow a training step."""

    def __init__(self) -> None:
        self.yielded_count = 0
        self.trained_count = 0
        self.has_ended = False
        # Whether another iterator, such as a framework's fetcher, has taken a batch.
        self.is_wrapped = False
        self._loop: _TrainingLoop | None = None
        self._thread_ids: set[int] = set()
        self._last_batches: collections.deque[weakref.ref[Any] | None] = collections.deque(maxlen=2)
        self._count_at_last_commit = 0
        self.max_prefetch_count = 0

    def record_batch(self, batch: Any, receiver: types.FrameType) -> None:
        self.yielded_count += 1
        self._last_batches.append(_refer_weakly(batch))
        self._loop = self._loop or _TrainingLoop(receiver)
        self._loop.record_receiver(receiver)
        self._thread_ids.add(threading.get_ident())
        self.is_wrapped |= _is_generator(receiver) or receiver.f_code.co_name == "__next__"
        if self.yielded_count == self.max_prefetch_count + 1 and _is_creating_iterator(receiver):
            self.is_wrapped = True
            self.max_prefetch_count += 1

    def is_plain_loop(self) -> bool:
        """Whether the caller's own loop takes the batches, and holds only the newest."""
        if self._loop is not None and not self._loop.is_caller():
            return False
        previous = self._last_batches[0] if len(self._last_batches) == 2 else None
        holds_previous = previous is not None and previous() is not None
        return not (self.is_wrapped or holds_previous or self._uses_other_thread())

    def record_commit(self) -> None:
        """Raise `trained_count` to the number of batches that must have been trained by now."""
        new_count = self.yielded_count - self._count_at_last_commit
        self._count_at_last_commit = self.yielded_count
        self.max_prefetch_count = max(self.max_prefetch_count, new_count - 1)
        if self.is_plain_loop():
            self.trained_count = self.yielded_count
            return
        # A queue can have any depth, so a commit proves only one step. One that is known to be
        # full shows that this commit has followed none.
        is_queue_full = not (self.has_ended or self._uses_other_thread())
        queued_count = self.max_prefetch_count if is_queue_full else 0
        if self.trained_count + queued_count < self.yielded_count:
            self.trained_count += 1

    def _uses_other_thread(self) -> bool:
        return bool(self._thread_ids - {threading.get_ident()})


class BatchIterator:
    """The result of load_batches. A framework iterates over it again in each epoch."""

    def __init__(
        self,
        begin_iteration: Callable[[], BatchCounter],
        generate_batches: Callable[[], Generator[Any, None, None]],
    ) -> None:
        self._begin_iteration = begin_iteration
        self._generate_batches = generate_batches
        self._epoch = _Epoch(begin_iteration, generate_batches())

    def __iter__(self) -> Iterator[Any]:
        if self._epoch.counter is not None and self._epoch.counter.is_wrapped:
            self.close()
            self._epoch = _Epoch(self._begin_iteration, self._generate_batches())
        return self._epoch

    def __next__(self) -> Any:
        return self._epoch.take_batch()

    def close(self) -> None:
        self._epoch.batches.close()


class _Epoch:
    """Records who takes each batch of one iteration."""

    def __init__(
        self, begin_iteration: Callable[[], BatchCounter], batches: Generator[Any, None, None]
    ) -> None:
        self._begin_iteration = begin_iteration
        self.batches = batches
        self.counter: BatchCounter | None = None

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        return self.take_batch()

    def take_batch(self) -> Any:
        """Implement __next__ for the caller's caller."""
        self.counter = self.counter or self._begin_iteration()
        try:
            batch = next(self.batches)
        except StopIteration:
            self.counter.has_ended = True
            raise
        self.counter.record_batch(batch, sys._getframe(2))
        return batch

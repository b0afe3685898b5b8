"""Bounds how many of an iteration's batches have been trained, although a framework prefetches."""

from __future__ import annotations

import collections
import dis
import functools
import sys
import threading
import traceback
import types
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

from rostrum._batch_groups import BatchGroups
from rostrum._exhausted_zips import ExhaustedZips
from rostrum._iterator_wrappers import (
    IndirectLoop,
    InnerWrappers,
    OuterIterator,
    find_group_size,
    find_iterator,
    has_chained_consumers,
    is_argument,
    is_generator,
    is_iterator_frame,
    list_dropping_wrappers,
)
from rostrum._lightning_epoch import LightningEpoch
from rostrum.errors import InvalidArgumentError


def _refer_weakly(batch: Any) -> weakref.ref[Any] | None:
    """Return a reference to the batch's first array, which lives at least as long as the batch."""
    items = batch.values() if isinstance(batch, Mapping) else batch
    if isinstance(batch, Mapping | list | tuple):
        return next(filter(None, map(_refer_weakly, items)), None)
    try:
        return weakref.ref(batch)
    except TypeError:
        return None


def _is_creating_iterator(receiver: types.FrameType) -> bool:
    return any(
        frame.f_code.co_name == "__iter__" and not is_generator(frame)
        for frame, _ in traceback.walk_stack(receiver)
    )


@functools.lru_cache(maxsize=64)
def _find_loop_body(code: types.CodeType, offset: int) -> range:
    """Return the offsets of the loop that `offset` advances; none if that is a comprehension."""
    first, *following = (item for item in dis.get_instructions(code) if item.offset >= offset)
    if first.opname != "FOR_ITER":
        return range(0)
    body = [
        item.opname
        for item in following
        if item.offset < first.argval
        and not item.opname.startswith(("JUMP", "POP_", "END_FOR", "EXTENDED_ARG"))
    ]
    is_comprehension = body[-1] in ("LIST_APPEND", "SET_ADD", "MAP_ADD")
    return range(0) if is_comprehension else range(following[0].offset, first.argval)


def _list_receivers(receiver: types.FrameType) -> list[types.FrameType]:
    """Return the frames of the iterators that pass a batch on, and then the frame that takes it."""
    frames = [receiver]
    while is_iterator_frame(frames[-1]) and (caller := frames[-1].f_back) is not None:
        frames.append(caller)
    return frames


class _TrainingLoop:
    """Detects that for statements take all batches, in a function that also calls commit."""

    def __init__(self, frame: types.FrameType) -> None:
        self._code: types.CodeType | None = frame.f_code
        # A function that returns before any commit may have only buffered the batches.
        self._unconfirmed_frame: types.FrameType | None = frame
        # The statement that has taken the last batch.
        self._body_code = frame.f_code
        self._body = range(0)

    def record_receiver(self, frame: types.FrameType) -> None:
        self._body_code = frame.f_code
        self._body = _find_loop_body(frame.f_code, frame.f_lasti)
        if frame.f_code is not self._code or not self._body:
            self._code = self._unconfirmed_frame = None

    def is_advanced_by(self, frame: types.FrameType) -> bool:
        body = _find_loop_body(frame.f_code, frame.f_lasti)
        return frame.f_code is self._body_code and body == self._body

    def is_body_running(self) -> bool:
        return any(
            frame.f_code is self._body_code and frame.f_lasti in self._body
            for frame, _ in traceback.walk_stack(sys._getframe())
        )

    def is_caller(self) -> bool:
        stack = traceback.walk_stack(sys._getframe())
        if any(frame is self._unconfirmed_frame for frame, _ in stack):
            self._unconfirmed_frame = None
        return self._code is not None and self._unconfirmed_frame is None


class _FetchingThreads:
    """Detects a prefetching thread that replaces another, whose queue may have been discarded."""

    def __init__(self) -> None:
        self._thread = threading.current_thread()
        self._first_index = 0  # Of the batches that it has taken.
        self._previous_thread = self._thread
        self._has_called_iter = False

    def record_fetch(self, index: int, has_called_iter: bool) -> None:
        thread = threading.current_thread()
        if thread is self._thread:
            return
        # A thread that takes a single batch has no queue.
        self._previous_thread = self._thread if index - self._first_index > 1 else thread
        self._thread, self._first_index, self._has_called_iter = thread, index, has_called_iter

    def may_have_discarded(self, index: int) -> bool:
        previous = self._previous_thread
        if previous is self._thread or threading.current_thread() in (previous, self._thread):
            return False
        # The threads of a pool take turns, but stay alive.
        return index < self._first_index and (self._has_called_iter or not previous.is_alive())


class BatchCounter:
    """Counts the batches of one iteration. Every commit is assumed to follow a training step."""

    def __init__(self) -> None:
        self.yielded_count = 0
        self.trained_count = 0
        self.has_ended = False
        # Whether another iterator, such as a framework's fetcher, has asked for a batch.
        self.is_wrapped = False
        self.can_restart = True  # False once it has ended, unless every rank has wrapped it.
        self._loop: _TrainingLoop | None = None
        self._thread_ids: set[int] = set()
        self._fetching_threads = _FetchingThreads()
        self._last_batches: collections.deque[weakref.ref[Any] | None] = collections.deque(maxlen=2)
        self._count_at_last_commit = 0
        self.has_dropping_wrapper = False
        self.indirect_loop = IndirectLoop()
        self.inner_wrappers = InnerWrappers()
        self.exhausted_zips = ExhaustedZips()
        self._groups = BatchGroups()
        self._outer_iterator = OuterIterator()
        # An iterator that has been replaced can have kept any of the batches below this index.
        self._abandoned_count = 0
        # The statements that have taken batches without a dropping wrapper.
        self._lossless_statements: set[tuple[types.CodeType, int]] = set()
        self._has_commit_after_loop = False  # The next loop may reuse the exhausted wrapper.
        self.lightning_epoch = LightningEpoch()
        self.has_unfinished_commit = False
        self.max_prefetch_count = 0

    def record_request(self, receiver: types.FrameType) -> None:
        """Call it before a fetch, because an iteration can end without a batch."""
        if self.yielded_count == 0:
            self.is_wrapped |= is_iterator_frame(receiver) or _is_creating_iterator(receiver)

    def record_batch(self, batch: Any, receiver: types.FrameType, has_called_iter: bool) -> None:
        frame = _list_receivers(receiver)[-1]
        self.exhausted_zips.record_fetch(self.yielded_count, frame, has_called_iter)
        self._groups.record_fetch(self.yielded_count, receiver)
        self._fetching_threads.record_fetch(self.yielded_count, has_called_iter)
        self._last_batches.append(_refer_weakly(batch))
        self._loop = self._loop or _TrainingLoop(receiver)
        self._loop.record_receiver(receiver)
        self._thread_ids.add(threading.get_ident())
        self.is_wrapped |= is_iterator_frame(receiver)
        if self.yielded_count == self.max_prefetch_count and _is_creating_iterator(receiver):
            self.is_wrapped = True
            self.max_prefetch_count += 1
        self.yielded_count += 1  # Last, so that a commit on another thread knows the receiver.

    def inspect_wrappers(self, iterator: Iterator[Any], receiver: types.FrameType) -> None:
        """Record what lies between `iterator` and the statement that begins to take its batches."""
        *iterator_frames, frame = _list_receivers(receiver)
        self.indirect_loop = IndirectLoop()
        self._has_commit_after_loop = False
        # A commit in any other loop acknowledges at most one batch, the oldest.
        if not iterator_frames and _find_loop_body(frame.f_code, frame.f_lasti):
            self._groups = BatchGroups(find_group_size(iterator), frame)
        previous_ids = frozenset(map(id, self.inner_wrappers.get_wrappers()))
        self.inner_wrappers = InnerWrappers()
        if self._outer_iterator.is_replaced_by(iterator_frames):
            self._abandoned_count = self.yielded_count
        iterators = [iterator, *map(find_iterator, iterator_frames)]
        self._outer_iterator = OuterIterator(iterators[-1] if iterator_frames else None)
        inner_iterators, wrappers = iterators, []
        if _find_loop_body(frame.f_code, frame.f_lasti) and iterators[-1] is not None:
            *inner_iterators, outer_iterator = iterators
            wrappers = list_dropping_wrappers(outer_iterator)
        self.inner_wrappers = InnerWrappers(inner_iterators, previous_ids)
        self.exhausted_zips.watch_arguments(
            wrappers + self.inner_wrappers.get_wrappers(), iterators
        )
        # One statement can continue with another iterator, as in chain(zip(...), zip(...)).
        if self.exhausted_zips.has_just_ended() and any(map(has_chained_consumers, iterators)):
            self.exhausted_zips.forget_exhausted_zip()
        if not wrappers and not self.inner_wrappers.has_wrapper:
            self._lossless_statements.add((frame.f_code, frame.f_lasti))
        self.has_dropping_wrapper = bool(wrappers) and not iterator_frames
        if len(wrappers) > 1 or (wrappers and not is_argument(iterator, wrappers[0])):
            self.indirect_loop = IndirectLoop(wrappers)

    def is_new_loop(self, receiver: types.FrameType, has_called_iter: bool) -> bool:
        """Whether another loop takes the next batch."""
        *iterator_frames, frame = _list_receivers(receiver)
        if (
            self.exhausted_zips.has_just_ended()
            or self.indirect_loop.has_ended()
            or self.inner_wrappers.has_ended()
            or self._has_commit_after_loop
            or self._outer_iterator.is_replaced_by(iterator_frames)
        ):
            return True
        is_lossless = (frame.f_code, frame.f_lasti) in self._lossless_statements
        # A running generator, or list(islice(...)), can call __iter__ for every batch.
        if has_called_iter and not self._outer_iterator.is_advanced_by(iterator_frames):
            return (
                self.has_dropping_wrapper
                or not is_lossless
                or bool(_find_loop_body(frame.f_code, frame.f_lasti))
            )
        if self.has_dropping_wrapper:
            return self.may_have_dropped_batch() and not self.is_same_loop(receiver)
        return not (
            is_lossless or self.indirect_loop.has_wrapper or self.inner_wrappers.has_wrapper
        )

    def skip_abandoned_batches(self) -> range:
        """Return the uncommitted batches of replaced iterators, which no commit can confirm."""
        indexes = range(self.trained_count, self._abandoned_count)
        if not indexes or self._uses_other_thread():
            return range(0)
        if self.trained_count > 0:
            self._count_at_last_commit = self._abandoned_count
        self.trained_count = self._abandoned_count
        return indexes

    def skip_dropped_batch(self) -> None:
        """Keep a dropped batch from counting as a prefetched one, which would delay each commit."""
        if self.max_prefetch_count == 0 and 0 < self.trained_count == self.yielded_count - 1:
            self.trained_count = self._count_at_last_commit = self.yielded_count

    def take_incomplete_group(self) -> list[int]:
        """Return the indexes of the batches that a zip has taken for a group, and then dropped."""
        if self._loop is None or self._uses_other_thread():
            return []
        indexes = self._groups.take_incomplete_indexes(self.may_have_dropped_batch())
        # The body runs only with a complete group, so its statement does not advance that zip.
        return [] if indexes and self._loop.is_body_running() else indexes

    def is_same_loop(self, receiver: types.FrameType) -> bool:
        return self._loop is not None and self._loop.is_advanced_by(receiver)

    def may_have_dropped_batch(self) -> bool:
        """Whether the for statement has ended, possibly without receiving the last batch."""
        if self.has_ended or self._loop is None or self._uses_other_thread():
            return False
        return self.has_dropping_wrapper and not self._loop.is_body_running()

    def has_stopped_after_fetch(self) -> bool:
        """Whether a single uncommitted batch was probably fetched and dropped, not trained."""
        if not self.is_plain_loop() and self.max_prefetch_count == 1:
            return True  # A framework drops its prefetched batch at the end of an epoch.
        commits_each_batch = self.trained_count > 0 and self.max_prefetch_count == 0
        return commits_each_batch and not self.has_ended

    def is_plain_loop(self) -> bool:
        """Whether the caller's own loop takes the batches, and holds only the newest."""
        if self._loop is not None and not self._loop.is_caller():
            return False
        previous = self._last_batches[0] if len(self._last_batches) == 2 else None
        holds_previous = previous is not None and previous() is not None
        return not (self.is_wrapped or holds_previous or self._uses_other_thread())

    def record_commit(self) -> None:
        """Raise `trained_count` to the number of batches that must have been trained by now."""
        if self._fetching_threads.may_have_discarded(self.trained_count):
            raise InvalidArgumentError(
                "commit() cannot tell whether the batches that an earlier prefetching thread has "
                "taken were trained; call load_batches for each thread, or pass batch_count if "
                "all were"
            )
        new_count = self.yielded_count - self._count_at_last_commit
        self._count_at_last_commit = self.yielded_count
        self.max_prefetch_count = max(self.max_prefetch_count, new_count - 1)
        self._has_commit_after_loop = self.may_have_dropped_batch()
        received_count = self.yielded_count - self._has_commit_after_loop
        if self.is_plain_loop():
            self.trained_count = max(self.trained_count, received_count)
            return
        if self.has_unfinished_commit:
            return  # This commit may repeat the one that failed, without another step.
        # A queue can have any depth, so a commit proves only one step. One that is known to be
        # full shows that this commit has followed none.
        is_queue_full = not (self.has_ended or self._uses_other_thread())
        queued_count = self.max_prefetch_count if is_queue_full else 0
        if self.trained_count < min(self.yielded_count - queued_count, received_count):
            self.trained_count += 1

    def _uses_other_thread(self) -> bool:
        return bool(self._thread_ids - {threading.get_ident()})

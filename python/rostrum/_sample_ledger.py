"""Tracks one rank's samples from their batch to their acknowledgement."""

from __future__ import annotations

import collections
from collections.abc import Callable, Container, Iterable

from rostrum._batch_counter import BatchCounter
from rostrum._round_planner import ReturnedKeys, SampleKey


class SampleLedger:
    """Each yielded key is eventually acknowledged, or returned to be yielded again."""

    def __init__(self, window_size: int) -> None:
        self.counter = BatchCounter()  # Of the current iteration.
        self.has_stream_ended = False
        self.lost_keys: set[SampleKey] = set()
        self.consumed_keys: set[SampleKey] = set()  # The next commit acknowledges them.
        # The new samples of each batch of this iteration that no commit has covered.
        self._yielded_batches: collections.deque[list[SampleKey]] = collections.deque()
        self._first_batch_index = 0  # Of `_yielded_batches`, in its iteration.
        # Those that the for statements of earlier iterations have received.
        self._received_keys: list[SampleKey] = []
        self._window: list[SampleKey] = []  # The last committed samples.
        self._window_size = window_size
        self._returned_keys = ReturnedKeys([], [])

    def record_batch(self, new_keys: list[SampleKey]) -> None:
        self._yielded_batches.append(new_keys)

    def copy_window(self) -> collections.deque[SampleKey]:
        """Return the last samples that were yielded."""
        window = collections.deque(self._window + self._received_keys, self._window_size)
        for keys in self._yielded_batches.copy():  # Another thread can commit meanwhile.
            window.extend(keys)
        return window

    def discard_keys(self, is_obsolete: Callable[[SampleKey], bool]) -> None:
        for keys in (self._window, self._received_keys, *self._yielded_batches):
            keys[:] = [key for key in keys if not is_obsolete(key)]

    def record_commit(self, covers_earlier_iterations: bool) -> None:
        """Move the trained samples through the window to `consumed_keys`."""
        self.return_batches(self.counter.exhausted_zips.take_dropped_indexes())
        destination = self._window if covers_earlier_iterations else self._returned_keys.unconfirmed
        destination += self._received_keys
        self._received_keys.clear()
        while self._yielded_batches and self._first_batch_index < self.counter.trained_count:
            self._first_batch_index += 1
            self._window += self._yielded_batches.popleft()
        kept_count = 0 if self.has_stream_ended else self._window_size
        leaving_count = max(len(self._window) - kept_count, 0)
        self.consumed_keys.update(self._window[:leaving_count])
        del self._window[:leaving_count]

    def switch_iteration(self, counter: BatchCounter) -> None:
        """Settle the uncommitted batches of the current iteration, which `counter` replaces."""
        self.return_batches(self.counter.exhausted_zips.take_dropped_indexes())
        self.return_incomplete_group()
        previous, self.counter = self.counter, counter
        self._first_batch_index = counter.yielded_count
        previous.indirect_loop.release_discarded_wrapper()
        if len(self._yielded_batches) == 1 and previous.has_stopped_after_fetch():
            self.return_last_batch()
        if previous.may_have_dropped_batch():
            self.return_last_batch()
        is_received = previous.is_plain_loop()
        destination = self._received_keys if is_received else self._returned_keys.unconfirmed
        while self._yielded_batches:
            destination += self._yielded_batches.popleft()

    def return_dropped_batch(self) -> None:
        """Return each batch that the wrapper of the previous loop may have dropped."""
        counter = self.counter
        self.return_incomplete_group()
        inner_wrappers, zips = counter.inner_wrappers, counter.exhausted_zips
        has_inner_drop = inner_wrappers.has_ended() or (
            inner_wrappers.has_wrapper and zips.has_just_ended()
        )
        # Nothing shows whether a kept zip without such arguments has ended.
        has_inner_drop |= inner_wrappers.has_new_wrapper and not zips.has_arguments()
        if (counter.indirect_loop.has_wrapper and not counter.has_dropping_wrapper) or (
            has_inner_drop and not inner_wrappers.drops_only_last_batch
        ):
            # A generator can prefetch, so the dropped batch need not be the last.
            self.return_batches(range(counter.yielded_count))
        elif counter.has_dropping_wrapper or has_inner_drop:
            self.return_last_batch()
        if counter.indirect_loop.has_wrapper or has_inner_drop:
            counter.skip_dropped_batch()

    def return_incomplete_group(self) -> None:
        if indexes := self.counter.take_incomplete_group():
            self.return_batches(indexes)

    def return_batches(self, indexes: Container[int]) -> None:
        for index, keys in enumerate(self._yielded_batches.copy(), self._first_batch_index):
            if index in indexes:
                self._returned_keys.untrained.extend(keys)
                keys.clear()

    def return_last_batch(self) -> None:
        if self._yielded_batches:
            self._returned_keys.untrained.extend(self._yielded_batches[-1])
            self._yielded_batches[-1] = []

    def take_returned_keys(self, planned_keys: Iterable[SampleKey]) -> ReturnedKeys:
        keys, self._returned_keys = self._returned_keys, ReturnedKeys([], [])
        keys.untrained.extend(planned_keys)
        return keys

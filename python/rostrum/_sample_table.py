"""Tracks one rank's samples from their batch to their acknowledgement."""

from __future__ import annotations

import bisect
import collections
import itertools
import secrets
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeAlias

from rostrum.errors import InvalidArgumentError

# (name, version, epoch of the cluster map). See Backlog for that epoch.
SampleKey: TypeAlias = tuple[str, int, int]


class SampleTable:
    """Each yielded key is acknowledged after its commit, or returned by the next epoch.

    One thread can commit while another takes batches.
    """

    def __init__(self, window_size: int) -> None:
        self._lock = threading.RLock()
        # An index, or an id of another dataset or process, is then refused instead of committing
        # some other batch. The ids stay exact as float64.
        self._first_batch_id = (1 + secrets.randbelow(2**20)) * 2**32
        self.batch_count = 0
        self.has_committed = False
        # The new samples of the uncommitted batches, by batch id.
        self._current_batches: dict[int, list[SampleKey]] = {}
        self._earlier_batches: dict[int, list[SampleKey]] = {}  # Of earlier epochs.
        # By name and version, the samples that no commit has covered under any of their batch ids.
        # Epochs that commit nothing share this copy of each key.
        self._uncommitted_keys: dict[tuple[str, int], SampleKey] = {}
        # The samples of earlier epochs that were committed after their return.
        self._late_keys: list[SampleKey] = []
        # The last committed samples, as (batch id, key) in the order of the ids.
        self._window: list[tuple[int, SampleKey]] = []
        self._window_size = window_size
        self._has_stream_ended = False
        # These two map each key to whether its version was lost.
        self._skipped_keys: dict[SampleKey, bool] = {}  # In no batch. Any commit covers them.
        self._due_acknowledgements: dict[SampleKey, bool] = {}

    def record_batch(self, new_keys: list[SampleKey]) -> int:
        """Return the batch's id."""
        with self._lock:
            batch_id = self._first_batch_id + self.batch_count
            for key in new_keys:
                if self._uncommitted_keys.get(key[:2]) != key:
                    self._uncommitted_keys[key[:2]] = key
            self._current_batches[batch_id] = [self._uncommitted_keys[key[:2]] for key in new_keys]
            self.batch_count += 1
            return batch_id

    def record_skipped_keys(self, keys: Iterable[SampleKey], are_lost: bool) -> None:
        with self._lock:
            self._skipped_keys.update(dict.fromkeys(keys, are_lost))

    def record_commit(self, batch_ids: list[int]) -> None:
        """Move the samples of these batches through the window. Repeated ids have no effect."""
        with self._lock:
            for batch_id in batch_ids:
                if not 0 <= batch_id - self._first_batch_id < self.batch_count:
                    raise InvalidArgumentError(
                        f"batch_ids contains {batch_id}, which this dataset has not yielded in "
                        "this process; pass the first item of each (batch_id, batch) pair"
                    )
            for batch_id in batch_ids:
                self._commit_batch(batch_id)
            self.has_committed = True
            self.commit_skipped_keys()
            self._trim_window()

    def commit_skipped_keys(self) -> None:
        with self._lock:
            self._due_acknowledgements |= self._skipped_keys
            self._skipped_keys.clear()

    def set_stream_ended(self, has_stream_ended: bool) -> None:
        """No replay follows the end of a closed stream, so the window then keeps nothing."""
        with self._lock:
            self._has_stream_ended = has_stream_ended
            self._trim_window()

    def flush_acknowledgements(
        self, acknowledge_samples: Callable[[Mapping[SampleKey, bool]], None]
    ) -> None:
        """If `acknowledge_samples` raises, the next flush repeats its keys."""
        with self._lock:
            keys = self._due_acknowledgements.copy()
        acknowledge_samples(keys)
        with self._lock:
            for key in keys:
                self._due_acknowledgements.pop(key, None)

    def begin_epoch(self) -> list[SampleKey]:
        """Return the uncommitted samples of the previous epoch, whose batch ids stay valid."""
        with self._lock:
            returned_keys = [*self._list_current_keys(), *self._skipped_keys]
            self._earlier_batches |= self._current_batches
            self._current_batches.clear()
            self._skipped_keys.clear()
            return returned_keys

    def has_uncommitted_keys(self) -> bool:
        with self._lock:
            return self.has_uncommitted_batches() or bool(self._skipped_keys)

    def has_uncommitted_batches(self) -> bool:
        with self._lock:
            return any(self._list_current_keys())

    def has_late_keys(self) -> bool:
        return bool(self._late_keys)

    def take_late_keys(self) -> list[SampleKey]:
        with self._lock:
            keys, self._late_keys = self._late_keys, []
            return keys

    def copy_window(self) -> collections.deque[SampleKey]:
        """Return the last samples that were yielded, except those that an epoch has returned."""
        if self._window_size == 0:
            return collections.deque(maxlen=0)
        with self._lock:
            entries = self._window.copy()
            uncommitted_entries = (
                (batch_id, key)
                for batch_id, keys in reversed(self._current_batches.items())
                for key in reversed(keys)
                if key[:2] in self._uncommitted_keys
            )
            entries += reversed(list(itertools.islice(uncommitted_entries, self._window_size)))
        entries.sort(key=lambda entry: entry[0])
        return collections.deque((key for _, key in entries), self._window_size)

    def discard_keys(self, is_obsolete: Callable[[SampleKey], bool]) -> None:
        with self._lock:
            self._window = [entry for entry in self._window if not is_obsolete(entry[1])]
            for keys in (*self._current_batches.values(), *self._earlier_batches.values()):
                keys[:] = itertools.filterfalse(is_obsolete, keys)
            for key in list(filter(is_obsolete, self._uncommitted_keys.values())):
                del self._uncommitted_keys[key[:2]]

    def _commit_batch(self, batch_id: int) -> None:
        """Only the first commit of a sample counts."""
        is_late = batch_id in self._earlier_batches
        batches = self._earlier_batches if is_late else self._current_batches
        keys = [key for key in batches.get(batch_id, []) if key[:2] in self._uncommitted_keys]
        entries = [(batch_id, key) for key in keys]
        removals = map(self._uncommitted_keys.pop, {key[:2] for key in keys})
        index = bisect.bisect(self._window, (batch_id,))
        # A signal handler can raise only after a call, so these three take effect together.
        self._window[index:index] = entries
        self._late_keys += keys if is_late else []
        list(removals)
        batches.pop(batch_id, None)

    def _list_current_keys(self) -> Iterator[SampleKey]:
        """Yield the uncommitted samples of this epoch's batches."""
        keys = itertools.chain.from_iterable(self._current_batches.values())
        return (key for key in keys if key[:2] in self._uncommitted_keys)

    def _trim_window(self) -> None:
        kept_count = 0 if self._has_stream_ended else self._window_size
        leaving_count = max(len(self._window) - kept_count, 0)
        self._due_acknowledgements.update((key, False) for _, key in self._window[:leaving_count])
        del self._window[:leaving_count]

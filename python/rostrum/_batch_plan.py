"""One rank's batches from their assignment until they are yielded."""

from __future__ import annotations

import collections
import itertools
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from rostrum._sample_table import SampleKey


class PlannedBatch(NamedTuple):
    keys: list[SampleKey]
    is_replay: bool = False

    def get_new_keys(self) -> list[SampleKey]:
        return [] if self.is_replay else self.keys


class BatchPlan:
    """Keeps what the transform has returned until it is yielded, so that it decides only once.

    A sample is in one of three states: planned, in `spare_samples`, or in `ready_batch`.
    """

    def __init__(self) -> None:
        self.planned_batches = collections.deque[PlannedBatch]()
        # With `drop_last`, the samples of short batches. They are fewer than a batch.
        self.spare_samples: list[tuple[SampleKey, Any]] = []
        # The collated batch that waits for those of the other ranks.
        self.ready_batch: tuple[PlannedBatch, Any] | None = None

    def get_ready_keys(self) -> list[SampleKey]:
        return self.ready_batch[0].get_new_keys() if self.ready_batch else []

    def get_spare_keys(self) -> list[SampleKey]:
        return [key for key, _ in self.spare_samples]

    def count_held_samples(self, batch_size: int) -> int:
        """A ready batch counts as full."""
        return len(self.spare_samples) + (batch_size if self.get_ready_keys() else 0)

    def count_due_replays(self) -> int:
        """Return how many replays precede the next new batch."""
        batches = [self.ready_batch[0]] if self.ready_batch else []
        batches += self.planned_batches
        return len(list(itertools.takewhile(lambda batch: batch.is_replay, batches)))

    def list_planned_keys(self) -> list[SampleKey]:
        return [key for batch in self.planned_batches for key in batch.get_new_keys()]

    def cancel_planned_batches(self) -> None:
        """Keep only the new samples that are loaded."""
        self.planned_batches.clear()
        if not self.get_ready_keys():
            self.ready_batch = None

    def release_loaded_samples(self, is_obsolete: Callable[[SampleKey], bool]) -> list[SampleKey]:
        """Drop the obsolete samples, and a ready batch that has one. Return the dropped keys."""
        keys = []
        if any(map(is_obsolete, self.get_ready_keys())):
            keys, self.ready_batch = self.get_ready_keys(), None
        obsolete_keys = dict.fromkeys(filter(is_obsolete, self.get_spare_keys()))
        self.spare_samples = [pair for pair in self.spare_samples if pair[0] not in obsolete_keys]
        return [*keys, *obsolete_keys]


def split_keys(keys: list[SampleKey], batch_size: int) -> Iterable[list[SampleKey]]:
    """The first part is shorter if it completes the spare samples."""
    first_stop = len(keys) % batch_size or batch_size
    stops = range(first_stop, len(keys) + 1, batch_size)
    return (keys[max(stop - batch_size, 0) : stop] for stop in stops)

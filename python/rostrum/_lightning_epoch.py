"""Converts Lightning's batch numbers, which continue after a resume, to those of an iteration."""

from __future__ import annotations

import contextlib
import sys
import traceback
import types
from typing import Any


def _find_batch_progress(receiver: types.FrameType) -> Any:
    """Return the counters of the Trainer's current epoch, or None if no training loop calls."""
    for frame, _ in traceback.walk_stack(receiver):
        module_name = str(frame.f_globals.get("__name__"))
        if module_name.endswith(".evaluation_loop"):
            return None  # Validation within fit() numbers its own batches.
        if module_name.endswith(".loops.fit_loop"):
            with contextlib.suppress(AttributeError, KeyError):
                progress = frame.f_locals["self"].epoch_loop.batch_progress.current
                return progress if isinstance(progress.ready, int) else None
    return None


class LightningEpoch:
    """The epoch in which a Trainer takes the batches of one iteration, if one does."""

    def __init__(self) -> None:
        self._progress: Any = None  # Its `ready` is batch_idx + 1.
        self._has_fetched = False
        self._resumed_batch_count = sys.maxsize
        self._counts_from_epoch_start = False

    def record_fetch(self, receiver: types.FrameType) -> None:
        if not self._has_fetched:
            self._has_fetched = True
            self._progress = _find_batch_progress(receiver)
        if self._progress is not None:
            # After its first fetch, the Trainer can rewind to the last completed batch.
            self._resumed_batch_count = min(self._resumed_batch_count, self._progress.ready)

    def convert_batch_count(self, batch_count: int) -> int:
        """A count of this iteration's batches cannot exceed those that the Trainer has begun."""
        if self._progress is None:
            return batch_count
        ready_count, resumed_count = self._progress.ready, self._resumed_batch_count
        self._counts_from_epoch_start |= ready_count - resumed_count < batch_count <= ready_count
        return batch_count - resumed_count if self._counts_from_epoch_start else batch_count

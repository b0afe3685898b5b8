"""Identifies the batches that zip(*[batches] * n) drops because it cannot complete their group."""

from __future__ import annotations

import types


class BatchGroups:
    """Follows a for statement that receives `size` batches at a time."""

    def __init__(self, size: int = 1, frame: types.FrameType | None = None) -> None:
        """`frame` is running that statement."""
        self._size = size
        self._statement = frame and (frame.f_code, frame.f_lasti)
        self._incomplete_indexes: list[int] = []

    def record_fetch(self, index: int, frame: types.FrameType) -> None:
        if (frame.f_code, frame.f_lasti) == self._statement:
            self._incomplete_indexes.append(index)
        if len(self._incomplete_indexes) == self._size:
            self._incomplete_indexes.clear()

    def take_incomplete_indexes(self) -> list[int]:
        indexes, self._incomplete_indexes = self._incomplete_indexes, []
        return indexes

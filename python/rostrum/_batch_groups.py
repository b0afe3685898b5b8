"""Identifies the batches that zip(*[batches] * n) drops because it cannot complete their group."""

from __future__ import annotations

import types


class BatchGroups:
    """Follows a for statement that receives `size` batches at a time."""

    def __init__(self, size: int = 1, frame: types.FrameType | None = None) -> None:
        """`frame` is running that statement."""
        self._size = size
        self._statement = frame and (frame.f_code, frame.f_lasti)
        self._indexes: list[int] = []  # Of the last group.

    def record_fetch(self, index: int, frame: types.FrameType) -> None:
        if (frame.f_code, frame.f_lasti) != self._statement or self._size == 1:
            return
        if len(self._indexes) == self._size:
            self._indexes.clear()
        self._indexes.append(index)

    def take_incomplete_indexes(self, may_lack_other_item: bool) -> list[int]:
        """`may_lack_other_item` means that a later argument of the zip may have ended."""
        indexes, self._indexes = self._indexes, []
        return indexes if may_lack_other_item or len(indexes) < self._size else []

"""Keeps the check of an event independent of the length of its version range."""

from collections.abc import Iterable

from history_checker.records import NEVER


class RangeMaximum:
    """A sparse table over one time for each version from 1. Levels are built on first use."""

    def __init__(self, times: Iterable[int]) -> None:
        self._levels = [list(times)]

    def find_maximum(self, versions: range) -> int:
        """Return -NEVER for an empty range, and NEVER if the table lacks one of `versions`."""
        if not versions:
            return -NEVER
        if versions[0] < 1 or versions[-1] > len(self._levels[0]):
            return NEVER
        level = len(versions).bit_length() - 1
        while len(self._levels) <= level:
            previous = self._levels[-1]
            self._levels.append(list(map(max, previous, previous[1 << (len(self._levels) - 1) :])))
        times = self._levels[level]
        return max(times[versions[0] - 1], times[versions[-1] - (1 << level)])

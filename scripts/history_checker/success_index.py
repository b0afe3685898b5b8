"""Bounds the time at which a call that timed out can still take effect."""

import bisect
import itertools
from collections.abc import Iterable

from history_checker.records import NEVER, Record


class SuccessIndex:
    """The successful ones among calls that fence their predecessors."""

    def __init__(self, calls: Iterable[Record], tolerance_ns: int) -> None:
        times = sorted((call.call_ns, call.return_ns) for call in calls if call.result == "ok")
        self._call_times = [call_ns - tolerance_ns for call_ns, _ in times]
        return_times = (return_ns for _, return_ns in reversed(times))
        self._first_returns = list(itertools.accumulate(return_times, min, initial=NEVER))[::-1]

    def find_next_return(self, time_ns: int) -> int:
        """Return when the first success that began after `time_ns` returned, or NEVER."""
        return self._first_returns[bisect.bisect_right(self._call_times, time_ns)]

    def find_latest_effect(self, call: Record) -> int:
        return call.return_ns if call.result == "ok" else self.find_next_return(call.return_ns)

"""Derives the settings that a stream can have had at each time."""

import bisect
import dataclasses
import itertools
from collections.abc import Iterator
from typing import Any

from history_checker.records import NEVER, Record
from history_checker.success_index import SuccessIndex

_REFUSALS = ("already_exists", "not_found", "invalid_argument")


@dataclasses.dataclass(frozen=True)
class StreamPolicy:
    """The details of a create_stream record."""

    tolerated_failures: int
    until_consumed: tuple[str, ...] = ()
    keep_last: int | None = None
    min_age_ns: int | None = None
    durability: str = "memory"
    max_bytes: int | None = None
    keep_steps: int | None = None


@dataclasses.dataclass(frozen=True)
class PolicyPeriod:
    """Each shard applies one of `policies`. There are several while a change is in progress."""

    start_ns: int
    end_ns: int
    policies: frozenset[StreamPolicy]


class PolicyTimeline:
    """The effect of the create_stream and update_stream calls among `records`, of one stream."""

    def __init__(self, records: list[Record], default: StreamPolicy, tolerance_ns: int) -> None:
        self._defaults = dataclasses.asdict(default)
        self._tolerance_ns = tolerance_ns
        self._changes = {
            call: self._parse_settings(call)
            for call in records
            if call.operation in ("create_stream", "update_stream") and call.result not in _REFUSALS
        }
        intervals = [list(self._find_value_intervals(setting)) for setting in self._defaults]
        times = {time for rows in intervals for start, end, _ in rows for time in (start, end)}
        self._periods = []
        for start_ns, end_ns in itertools.pairwise(sorted(times)):
            values = (
                {value for start, end, value in rows if start <= start_ns < end}
                for rows in intervals
            )
            policies = frozenset(itertools.starmap(StreamPolicy, itertools.product(*values)))
            self._periods.append(PolicyPeriod(start_ns, end_ns, policies))
        self._boundaries = [period.start_ns for period in self._periods[1:]]

    def find_periods(self, start_ns: int, end_ns: int) -> list[PolicyPeriod]:
        first_index = bisect.bisect_left(self._boundaries, start_ns)
        return self._periods[first_index : bisect.bisect_right(self._boundaries, end_ns) + 1]

    def find_policies(self, start_ns: int, end_ns: int) -> set[StreamPolicy]:
        periods = self.find_periods(start_ns, end_ns)
        return {policy for period in periods for policy in period.policies}

    def find_weakest_protection(self, start_ns: int, end_ns: int) -> StreamPolicy:
        """Return a policy with only `tolerated_failures` and `durability`."""
        policies = self.find_policies(start_ns, end_ns)
        is_durable = all(policy.durability == "disk" for policy in policies)
        return StreamPolicy(
            min(policy.tolerated_failures for policy in policies),
            durability="disk" if is_durable else "memory",
        )

    def find_largest_quota(self, start_ns: int, end_ns: int) -> int | None:
        """Return None if the stream can have been without a quota."""
        quotas = [policy.max_bytes for policy in self.find_policies(start_ns, end_ns)]
        return None if None in quotas else max(quota or 0 for quota in quotas)

    def _parse_settings(self, call: Record) -> dict[str, Any]:
        settings = dict(self._defaults) if call.operation == "create_stream" else {}
        for setting in self._defaults.keys() & call.details.keys():
            value = call.details[setting]
            value = tuple(value) if isinstance(value, list) else value
            settings[setting] = self._defaults[setting] if value is None else value
        return settings

    def _find_value_intervals(self, setting: str) -> Iterator[tuple[int, int, Any]]:
        """Yield each value of `setting`, after the times between which it can have applied."""
        calls = [call for call, settings in self._changes.items() if setting in settings]
        successes = SuccessIndex(calls, self._tolerance_ns)

        def find_end(time_ns: int) -> int:
            return min(successes.find_next_return(time_ns) + self._tolerance_ns, NEVER)

        yield -NEVER, find_end(-NEVER), self._defaults[setting]
        for call in calls:
            start_ns = call.call_ns - self._tolerance_ns
            yield start_ns, find_end(call.return_ns), self._changes[call][setting]

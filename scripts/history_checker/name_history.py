"""Derives bounds on when each version of one name committed, was acknowledged and retired.

The directory assigns the version numbers, so the order of the commits is known and no search for a
linearization is needed. An effect happens between a call and its return. A rule is violated only if
it fails for every such time, and for every clock error up to the tolerance.
"""

import bisect
import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Iterable

from history_checker.records import NEVER, Record, group_records

_POSSIBLY_COMMITTED = ("ok", "outcome_unknown", "cancelled", "pending")


@dataclasses.dataclass(frozen=True)
class StreamPolicy:
    """The details of a create_stream record."""

    tolerated_failures: int
    until_consumed: Iterable[str] = ()
    keep_last: int | None = None
    min_age_ns: int | None = None
    durability: str = "memory"


class CommitTimeline:
    """The highest version that `records` prove to have committed, as a function of time."""

    def __init__(self, records: Iterable[Record], tolerance_ns: int) -> None:
        self._times = [-NEVER]
        self._proofs: list[tuple[int, Record | None]] = [(0, None)]
        proofs = (record for record in records if record.describes_version() or record.is_event())
        for record in sorted(proofs, key=lambda record: record.return_ns):
            if (version := record.get_versions()[-1]) > self._proofs[-1][0]:
                self._times.append(record.return_ns + tolerance_ns)
                self._proofs.append((version, record))

    def find_highest_before(self, time_ns: int) -> tuple[int, Record | None]:
        """Return the version, or 0, and the record that proves it."""
        return self._proofs[bisect.bisect_left(self._times, time_ns) - 1]


class NameHistory:
    """The records of one name. Each "earliest" time is a lower bound on any host's clock."""

    def __init__(self, records: list[Record], policy: StreamPolicy, tolerance_ns: int) -> None:
        self.records = records
        self.policy = policy
        self.tolerance_ns = tolerance_ns
        self.puts = [record for record in records if record.operation == "put"]
        self.reads = [record for record in records if record.is_read()]
        self.descriptions = sorted(
            (record for record in records if record.describes_version()),
            key=lambda record: record.return_ns,
        )
        self.first_by_version = {record.version: record for record in reversed(self.descriptions)}
        self.first_by_step = {record.step: record for record in reversed(self.descriptions)}
        self.timeline = CommitTimeline(records, tolerance_ns)
        self.highest_version = self.timeline.find_highest_before(NEVER)[0]

        attempts = (put for put in self.puts if put.result in _POSSIBLY_COMMITTED)
        self.earliest_commit_by_step = {
            step: min(put.call_ns for put in puts) - tolerance_ns
            for step, puts in group_records(attempts, lambda put: put.step).items()
        }
        self._earliest_commits = self._compute_earliest_commits()
        calls = group_records(records, lambda record: record.operation)
        self._earliest_acks = self._index_earliest_calls(calls["ack"])
        self._earliest_consumptions = self._index_earliest_calls(
            ack for ack in calls["ack"] if not ack.details.get("is_lost_event")
        )
        self._earliest_retire_calls = self._index_earliest_calls(calls["retire"])[""]

    def get_possible_versions(self) -> range:
        return range(1, max(len(self._earliest_commits), self.highest_version) + 1)

    def get_earliest_commit(self, version: int) -> int:
        is_possible = 1 <= version <= len(self._earliest_commits)
        return self._earliest_commits[version - 1] if is_possible else NEVER

    def get_earliest_ack(self, group: str, version: int) -> int:
        return self._earliest_acks[group].get(version, NEVER)

    def get_earliest_retirement(self, version: int) -> int:
        conditions = [
            self._earliest_consumptions[group].get(version, NEVER)
            for group in self.policy.until_consumed
        ]
        if self.policy.keep_last is not None:
            conditions.append(self.get_earliest_commit(version + self.policy.keep_last))
        if self.policy.min_age_ns is not None:
            conditions.append(self.get_earliest_commit(version) + self.policy.min_age_ns)
        by_policy = max(conditions, default=NEVER)
        by_request = self._earliest_retire_calls.get(version, NEVER)
        return max(self.get_earliest_commit(version), min(by_policy, by_request))

    def find_selectable_versions(self, read: Record) -> range:
        """Return the versions that the selector of `read` can have matched during the call."""
        if version := read.details.get("version"):
            return range(version, version + 1)
        if "step" in read.details:
            if description := self.first_by_step.get(read.details["step"]):
                return description.get_versions()
            lowest = 1
        else:
            committed_version = self.timeline.find_highest_before(read.call_ns)[0]
            lowest = max(committed_version, read.details.get("newer_than", 0) + 1)
        return range(lowest, bisect.bisect_right(self._earliest_commits, read.return_ns) + 1)

    def _compute_earliest_commits(self) -> list[int]:
        # Version n needs the calls of n distinct puts, its own among them, and version n - 1.
        times = sorted(self.earliest_commit_by_step.values())
        for index, time_ns in enumerate(times):
            if description := self.first_by_version.get(index + 1):
                times[index] = max(time_ns, self.earliest_commit_by_step.get(description.step, 0))
        return list(itertools.accumulate(times, max))

    def _index_earliest_calls(self, calls: Iterable[Record]) -> defaultdict[str, dict[int, int]]:
        """Index by group and version. A call that failed can have taken effect too."""
        groups: defaultdict[str, dict[int, int]] = defaultdict(dict)
        end = self.get_possible_versions().stop
        for call in calls:
            times = groups[call.group]
            for version in range(call.version, min(call.get_versions().stop, end)):
                times[version] = min(times.get(version, NEVER), call.call_ns - self.tolerance_ns)
        return groups

"""Derives bounds on when each version of one name committed, was acknowledged and retired.

The directory assigns the version numbers, so the order of the commits is known and no search for a
linearization is needed. An effect happens between a call and its return. A rule is violated only if
it fails for every such time, and for every clock error up to the tolerance.
"""

import bisect
import functools
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from history_checker.records import NEVER, Record, group_records
from history_checker.stream_policy import PolicyTimeline, StreamPolicy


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
    """The records of one name, and the retire_after_step and delete_stream calls that cover it.

    Each "earliest" time is a lower bound on any host's clock.
    """

    def __init__(self, records: list[Record], policies: PolicyTimeline, tolerance_ns: int) -> None:
        self.records = records
        self.policies = policies
        self.tolerance_ns = tolerance_ns
        self.puts = [record for record in records if record.operation == "put"]
        self.reads = [record for record in records if record.is_read()]
        self.descriptions = sorted(
            (record for record in records if record.describes_version()),
            key=lambda record: record.return_ns,
        )
        self.first_by_version = {record.version: record for record in reversed(self.descriptions)}
        self.first_by_payload = {
            record.get_payload_key(): record for record in reversed(self.descriptions)
        }
        self.versions_by_step: dict[int, list[int]] = {}
        for version, record in sorted(self.first_by_version.items()):
            self.versions_by_step.setdefault(record.step, []).append(version)
        self.timeline = CommitTimeline(records, tolerance_ns)
        self.highest_version = self.timeline.find_highest_before(NEVER)[0]

        attempts = filter(Record.can_have_committed, self.puts)
        self.earliest_commit_by_payload = {
            key: min(put.call_ns for put in puts) - tolerance_ns
            for key, puts in group_records(attempts, Record.get_payload_key).items()
        }
        self._earliest_commits = self._compute_earliest_commits()
        calls = group_records(records, lambda record: record.operation)
        self._earliest_acks = self._index_earliest_calls(calls["ack"])
        self._earliest_consumptions = self._index_earliest_calls(
            ack for ack in calls["ack"] if not ack.details.get("is_lost_event")
        )
        self._earliest_retire_calls = self._index_earliest_calls(calls["retire"])[""]
        self._rollbacks = calls["retire_after_step"]
        self._retirement_proofs = self._index_retirement_proofs()
        # A put with an unknown outcome can be any version that no record describes.
        unseen_payloads = self.earliest_commit_by_payload.keys() - self.first_by_payload.keys()
        self._unseen_steps = {step for step, _ in unseen_payloads}
        self._unseen_versions = set(self.get_possible_versions()) - self.first_by_version.keys()
        self.get_earliest_rollback = functools.cache(self._compute_earliest_rollback)
        self.get_earliest_retirement = functools.cache(self._compute_earliest_retirement)

    def get_possible_versions(self) -> range:
        return range(1, max(len(self._earliest_commits), self.highest_version) + 1)

    def get_earliest_commit(self, version: int) -> int:
        is_possible = 1 <= version <= len(self._earliest_commits)
        return self._earliest_commits[version - 1] if is_possible else NEVER

    def get_earliest_ack(self, group: str, version: int) -> int:
        return self._earliest_acks[group].get(version, NEVER)

    def find_retirement_proof(self, version: int, time_ns: int) -> Record | None:
        """Return a record that shows `version` to have retired before `time_ns`."""
        proofs = [self._retirement_proofs[version]] if version in self._retirement_proofs else []
        proofs += self._find_rollback_proofs(version)
        end_ns = time_ns - self.tolerance_ns
        return next((proof for proof in proofs if proof.return_ns < end_ns), None)

    def must_be_rolled_back(self, version: int, time_ns: int) -> bool:
        proofs = self._find_rollback_proofs(version)
        return any(proof.return_ns + self.tolerance_ns < time_ns for proof in proofs)

    @functools.cached_property
    def _has_ordered_steps(self) -> bool:
        """Whether one process put increasing steps, and went back only after its own rollbacks."""
        calls = [*self.puts, *self._rollbacks]
        if self._unseen_versions or len({call.process for call in calls}) > 1:
            return False
        current_versions: list[Record] = []
        for version, record in sorted(self.first_by_version.items()):
            while current_versions and current_versions[-1].step >= record.step:
                commit_ns = self.get_earliest_commit(version)
                if not self.must_be_rolled_back(current_versions.pop().version, commit_ns):
                    return False
            current_versions.append(record)
        return True

    def _find_rollback_proofs(self, version: int) -> Iterator[Record]:
        if description := self.first_by_version.get(version):
            yield from (
                call
                for call in self._rollbacks
                if call.result == "ok"
                and description.step > call.step
                and version <= self.timeline.find_highest_before(call.call_ns)[0]
            )

    def _compute_earliest_rollback(self, version: int) -> int:
        description = self.first_by_version.get(version)
        # Even a rollback that timed out spares the versions that commit after it has returned.
        times = (
            call.call_ns - self.tolerance_ns
            for call in self._rollbacks
            if self.get_earliest_commit(version) <= call.return_ns
            and (not description or description.step > call.step)
        )
        return min(times, default=NEVER)

    def is_retirement_due(self, version: int, time_ns: int) -> bool:
        """Return whether keep_last, as the only condition, had excluded `version` by `time_ns`."""
        rollback_times = (call.call_ns - self.tolerance_ns for call in self._rollbacks)
        return any(
            self._is_beyond_keep_last(version, check_ns)
            for check_ns in (time_ns, *rollback_times)
            if self.get_earliest_commit(version) < check_ns <= time_ns
        )

    def _is_beyond_keep_last(self, version: int, time_ns: int) -> bool:
        newer_versions = range(version + 1, self.timeline.find_highest_before(time_ns)[0] + 1)
        newer_count = len(newer_versions)
        if self._rollbacks:
            newer_count = sum(self.get_earliest_rollback(v) >= time_ns for v in newer_versions)
        return all(
            policy.keep_last is not None
            and policy.keep_last <= newer_count
            and not (policy.until_consumed or policy.min_age_ns or policy.keep_steps)
            for policy in self.policies.find_policies(time_ns, time_ns)
        )

    def must_be_retired(self, version: int, time_ns: int) -> bool:
        has_proof = self.find_retirement_proof(version, time_ns) is not None
        return has_proof or self.is_retirement_due(version, time_ns)

    def find_selectable_versions(self, read: Record) -> Sequence[int]:
        """Return the versions that the selector of `read` can have matched, in increasing order."""
        if version := read.details.get("version"):
            return [version]
        if "step" in read.details:
            return self.find_step_versions(read.details["step"], read)
        committed_version = self.timeline.find_highest_before(read.call_ns)[0]
        lowest = max(committed_version, read.details.get("newer_than", 0) + 1)
        return range(lowest, bisect.bisect_right(self._earliest_commits, read.return_ns) + 1)

    def find_committed_step_version(self, step: int, time_ns: int) -> int:
        """Return the highest version with `step` that had committed before `time_ns`, or 0."""
        versions = self.versions_by_step.get(step, [])
        count = bisect.bisect_right(versions, self.timeline.find_highest_before(time_ns)[0])
        return versions[count - 1] if count else 0

    def find_step_versions(self, step: int, call: Record) -> list[int]:
        """Return the versions that can have been the highest with `step` during `call`."""
        lowest = self.find_committed_step_version(step, call.call_ns)
        unseen_versions = self._unseen_versions if step in self._unseen_steps else ()
        return sorted(
            version
            for version in (*self.versions_by_step.get(step, ()), *unseen_versions)
            if version >= lowest and self.get_earliest_commit(version) <= call.return_ns
        )

    def can_be_unlisted(self, version: int, time_ns: int) -> bool:
        """Return whether a listing can omit the name at `time_ns`, if `version` is its latest."""
        for candidate in range(version, 0, -1):
            if self._find_retirement_without_rollback(candidate) <= time_ns:
                return True
            if self.get_earliest_rollback(candidate) > time_ns:
                return False
        return True

    def _compute_earliest_retirement(self, version: int) -> int:
        rollback_ns = max(self.get_earliest_commit(version), self.get_earliest_rollback(version))
        return min(rollback_ns, self._find_retirement_without_rollback(version))

    def _find_retirement_without_rollback(self, version: int) -> int:
        commit_ns = self.get_earliest_commit(version)
        times = [self._earliest_retire_calls.get(version, NEVER)]
        for period in self.policies.find_periods(commit_ns, NEVER):
            expiry_ns = min(self._find_earliest_expiry(version, item) for item in period.policies)
            if expiry_ns <= period.end_ns:
                times.append(max(expiry_ns, period.start_ns))
                break
        return max(commit_ns, min(times))

    def _find_earliest_expiry(self, version: int, policy: StreamPolicy) -> int:
        """Return when every condition of `policy` can first have allowed `version` to retire."""
        conditions = [
            self._earliest_consumptions[group].get(version, NEVER)
            for group in policy.until_consumed
        ]
        if policy.keep_last is not None:
            conditions.append(self._find_keep_last_expiry(version, policy.keep_last))
        if policy.keep_steps is not None:  # RunChecker detects a resume step that has retired.
            conditions.append(self.get_earliest_commit(version))
        if policy.min_age_ns is not None:
            conditions.append(self.get_earliest_commit(version) + policy.min_age_ns)
        return max(conditions, default=NEVER)

    def _find_keep_last_expiry(self, version: int, keep_last: int) -> int:
        """Return when `keep_last` newer versions that are not rolled back can first have existed.

        Unless the steps are ordered, a version that had retired before its rollback can still
        count, and a change of the policy can have retired any.
        """
        commit_ns = self.get_earliest_commit(version)
        has_policy_change = len(self.policies.find_policies(commit_ns, NEVER)) > 1
        if not self._rollbacks or (has_policy_change and not self._has_ordered_steps):
            return self.get_earliest_commit(version + keep_last)
        rollback_times: list[int] = []  # The latest possible, of the versions that still count.
        for newer in self.get_possible_versions()[version:]:
            commit_ns = self.get_earliest_commit(newer)
            rollback_times = [time for time in rollback_times if time >= commit_ns]
            may_be_retired = newer in self._earliest_retire_calls and not self._has_ordered_steps
            proofs = () if may_be_retired else self._find_rollback_proofs(newer)
            times = (proof.return_ns + self.tolerance_ns for proof in proofs)
            rollback_times.append(min(times, default=NEVER))
            if len(rollback_times) >= keep_last:
                return commit_ns
        return NEVER

    def _index_retirement_proofs(self) -> dict[int, Record]:
        proofs: dict[int, Record] = {}
        for record in sorted(self.records, key=lambda record: -record.return_ns):
            if record.kind == "retired" or (record.operation, record.result) == ("retire", "ok"):
                # Only the ends of a range are indexed, which keeps the check linear.
                proofs[record.version] = proofs[record.get_versions()[-1]] = record
            elif record.is_read() and record.result == "retired" and "version" in record.details:
                proofs[record.details["version"]] = record
        return proofs

    def _compute_earliest_commits(self) -> list[int]:
        # Version n needs the calls of n distinct puts, its own among them, and version n - 1.
        times = sorted(self.earliest_commit_by_payload.values())
        for index, time_ns in enumerate(times):
            if description := self.first_by_version.get(index + 1):
                key = description.get_payload_key()
                times[index] = max(time_ns, self.earliest_commit_by_payload.get(key, 0))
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

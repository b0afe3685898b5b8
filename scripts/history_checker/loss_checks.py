"""Checks that puts have their protection level, and that only more failures cause a loss."""

import dataclasses
from collections.abc import Iterable, Iterator

from history_checker.name_history import NameHistory, StreamPolicy
from history_checker.records import NEVER, Record
from history_checker.rules import Rule, Violation

# A returning node is up before its copies count again. For a stream without replicas, which also
# has permanent losses, no status shows the end of that interval.
_RESTORATION_MARGIN_NS = 5_000_000_000


@dataclasses.dataclass
class Outage:
    """Faults that count as concurrent, because repair had not finished between them."""

    faults: list[Record] = dataclasses.field(default_factory=list)
    end_ns: int = NEVER  # When every failed node had returned.

    def overlaps_call(self, call: Record, tolerance_ns: int) -> bool:
        start_ns = min((fault.call_ns for fault in self.faults), default=NEVER)
        return (
            start_ns - tolerance_ns <= call.return_ns and call.call_ns <= self.end_ns + tolerance_ns
        )

    def find_excess_time(self, policy: StreamPolicy) -> int:
        """Return when more domains had failed than `policy` tolerates, or NEVER."""
        return _find_excess_time(self.faults, policy)

    def can_destroy_versions(self, policy: StreamPolicy) -> bool:
        """Return whether a loss can outlast the outage. A pause or partition erases no copy."""
        tiers = ("disk",) if policy.durability == "disk" else ("memory", "disk")
        faults = (fault for fault in self.faults if fault.details.get("erases", "disk") in tiers)
        return _find_excess_time(faults, policy) != NEVER


def _find_excess_time(faults: Iterable[Record], policy: StreamPolicy) -> int:
    domains: set[object] = set()
    for fault in faults:
        domains.update(fault.details.get("domains", [fault]))
        if len(domains) > policy.tolerated_failures:
            return int(fault.details.get("time", fault.call_ns))
    return NEVER


def find_outages(records: Iterable[Record]) -> list[Outage]:
    outages = [Outage()]
    ended_count = 0
    notes = (record for record in records if record.operation in ("fault", "repair", "recovery"))
    for note in sorted(notes, key=lambda note: note.call_ns):
        if note.operation == "fault":
            outages[-1].faults.append(note)
            continue
        if note.operation == "recovery":
            for outage in outages[ended_count:]:
                outage.end_ns = note.call_ns
            ended_count = len(outages)
        outages.append(Outage())
    return outages


class LossChecker:
    """Checks the names of one stream. `subscribe_calls` is keyed by process and id."""

    def __init__(
        self,
        outages: list[Outage],
        policy: StreamPolicy,
        subscribe_calls: dict[tuple[str, int], Record],
    ) -> None:
        self._subscribe_calls = subscribe_calls
        self._outages = outages
        margin_ns = _RESTORATION_MARGIN_NS if policy.tolerated_failures == 0 else 0
        self._excesses = [
            (start_ns, outage.end_ns + margin_ns, outage.can_destroy_versions(policy))
            for outage in outages
            if (start_ns := outage.find_excess_time(policy)) != NEVER
        ]

    def check_protection(self, history: NameHistory) -> Iterator[Violation]:
        for put in history.puts:
            domains = put.details.get("domains")
            if domains is None or len(set(domains)) > history.policy.tolerated_failures:
                continue
            # A reply omits the replicas that have retired or failed since the commit.
            can_omit_replicas = history.get_earliest_retirement(
                put.version
            ) <= put.return_ns or any(
                outage.overlaps_call(put, history.tolerance_ns) for outage in self._outages
            )
            if len(domains) > history.policy.tolerated_failures or not can_omit_replicas:
                yield Violation(Rule.UNDER_PROTECTED, put)

    def check_losses(self, history: NameHistory) -> Iterator[Violation]:
        for record in history.records:
            if record.kind == "lost":
                # The event can have been queued at any time since the subscription began.
                call = self._subscribe_calls.get((record.process, record.subscription), record)
                version = record.get_versions()[-1]
            elif record.result == "lost":
                call = record
                version = record.version or history.find_selectable_versions(record).start
            else:
                continue
            commit_ns = history.get_earliest_commit(version)
            if not any(
                start_ns <= record.return_ns + history.tolerance_ns
                and (
                    call.call_ns - history.tolerance_ns <= end_ns
                    or (is_destructive and commit_ns <= end_ns)
                )
                for start_ns, end_ns, is_destructive in self._excesses
            ):
                yield Violation(
                    Rule.UNJUSTIFIED_LOSS, record, history.first_by_version.get(version)
                )

"""Checks that puts have their protection level, and that only more failures cause a loss."""

import dataclasses
import functools
from collections.abc import Iterable, Iterator

from history_checker.name_history import NameHistory
from history_checker.records import NEVER, Record
from history_checker.rules import Rule, Violation
from history_checker.stream_policy import StreamPolicy

# A returning node is up before its copies count again. For a stream without replicas, which also
# has permanent losses, no status shows the end of that interval.
_RESTORATION_MARGIN_NS = 5_000_000_000


@dataclasses.dataclass
class Outage:
    """Faults that count as concurrent, because repair had not finished between them."""

    faults: list[Record] = dataclasses.field(default_factory=list)
    end_ns: int = NEVER  # When every failed node had returned.

    def find_affected_domains(self, call: Record, tolerance_ns: int) -> Iterator[object]:
        """Yield the domains in which a node can have failed or stopped during `call`."""
        for fault in self.faults if call.call_ns <= self.end_ns + tolerance_ns else ():
            if _get_start_time(fault) - tolerance_ns <= call.return_ns:
                yield from fault.details.get("domains", [fault])
                yield from fault.details.get("stopped_domains", [])

    def find_excess_time(self, policy: StreamPolicy) -> int:
        """Return when more domains had failed than `policy` tolerates, or NEVER."""
        return _find_excess_time(self.faults, policy)

    def can_destroy_versions(self, policy: StreamPolicy) -> bool:
        """Return whether a loss can outlast the outage. A pause or partition erases no copy."""
        tiers = ("disk",) if policy.durability == "disk" else ("memory", "disk")
        faults = (fault for fault in self.faults if fault.details.get("erases", "disk") in tiers)
        return _find_excess_time(faults, policy) != NEVER


def _get_start_time(fault: Record) -> int:
    return int(fault.details.get("time", fault.call_ns))


def _find_excess_time(faults: Iterable[Record], policy: StreamPolicy) -> int:
    domains: set[object] = set()
    for fault in faults:
        domains.update(fault.details.get("domains", [fault]))
        if len(domains) > policy.tolerated_failures:
            return _get_start_time(fault)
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
    """`subscribe_calls` is keyed by process and id."""

    def __init__(
        self,
        outages: list[Outage],
        subscribe_calls: dict[tuple[str, int], Record],
        tolerance_ns: int,
    ) -> None:
        self._outages = outages
        self._subscribe_calls = subscribe_calls
        self._tolerance_ns = tolerance_ns
        self._get_excesses = functools.cache(self._find_excesses)

    def find_affected_domains(self, call: Record) -> set[object]:
        """Return the domains in which a node can have failed or stopped during `call`."""
        return {
            domain
            for outage in self._outages
            for domain in outage.find_affected_domains(call, self._tolerance_ns)
        }

    def check_protection(self, history: NameHistory) -> Iterator[Violation]:
        for put in history.puts:
            if put.result != "ok" or (domains := put.details.get("domains")) is None:
                continue
            policy = history.policies.find_weakest_protection(put.call_ns, put.return_ns)
            if len(set(domains)) > policy.tolerated_failures:
                continue
            # A reply lists no replica of a version that has retired since its commit.
            if not domains and history.get_earliest_retirement(put.version) <= put.return_ns:
                continue
            # It also omits the replicas that have failed, each of which was in another domain.
            possible_domains = self.find_affected_domains(put).union(domains)
            if not len(domains) <= policy.tolerated_failures < len(possible_domains):
                yield Violation(Rule.UNDER_PROTECTED, put)

    def check_losses(self, history: NameHistory) -> Iterator[Violation]:
        for record in history.records:
            if record.kind == "lost":
                # The event can have been queued at any time since the subscription began.
                call = self._subscribe_calls.get((record.process, record.subscription), record)
                version = record.get_versions()[-1]
            elif record.is_read() and record.result == "lost":
                call = record
                versions = history.find_selectable_versions(record)
                version = versions[0] if versions else history.get_possible_versions().stop
            else:
                continue
            if not self.can_be_lost(history, version, call.call_ns, record.return_ns):
                description = history.first_by_version.get(version)
                yield Violation(Rule.UNJUSTIFIED_LOSS, record, description)

    def check_directory_losses(
        self, records: Iterable[Record], tolerated_failures: int
    ) -> Iterator[Violation]:
        """Check the calls that read no data, which depend only on the space's protection level."""
        policy = StreamPolicy(tolerated_failures, durability="disk")
        for call in records:
            is_loss = call.result == "lost" and not call.is_read()
            if is_loss and not self._exceeds_protection(policy, 0, call.call_ns, call.return_ns):
                yield Violation(Rule.UNJUSTIFIED_LOSS, call)

    def can_be_lost(self, history: NameHistory, version: int, start_ns: int, end_ns: int) -> bool:
        """Return whether `version` can have been lost at some time from `start_ns` to `end_ns`."""
        commit_ns = history.get_earliest_commit(version)
        # No record shows when repair has raised the protection of an existing version.
        policy = history.policies.find_weakest_protection(min(commit_ns, end_ns), end_ns)
        return self._exceeds_protection(policy, commit_ns, start_ns, end_ns)

    def _exceeds_protection(
        self, policy: StreamPolicy, commit_ns: int, start_ns: int, end_ns: int
    ) -> bool:
        return any(
            excess_ns <= end_ns + self._tolerance_ns
            and start_ns - self._tolerance_ns
            <= (restoration_ns if commit_ns <= recovery_ns else recovery_ns)
            for excess_ns, recovery_ns, restoration_ns in self._get_excesses(policy)
        )

    def _find_excesses(self, policy: StreamPolicy) -> list[tuple[int, int, int]]:
        """Return when each outage exceeded `policy`, ended, and had its versions restored."""
        margin_ns = _RESTORATION_MARGIN_NS if policy.tolerated_failures == 0 else 0
        return [
            (
                excess_ns,
                outage.end_ns,
                NEVER if outage.can_destroy_versions(policy) else outage.end_ns + margin_ns,
            )
            for outage in self._outages
            if (excess_ns := outage.find_excess_time(policy)) != NEVER
        ]

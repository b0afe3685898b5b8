"""Checks the versions that reads of a name return, and the reports of their retirement."""

from collections.abc import Iterator

from history_checker.name_history import CommitTimeline, NameHistory
from history_checker.range_maximum import RangeMaximum
from history_checker.records import Record, group_records
from history_checker.rules import Rule, Violation


def check_reads(history: NameHistory) -> Iterator[Violation]:
    # One process has one clock, so its own records order its calls without any tolerance.
    for records in group_records(history.records, lambda record: record.process).values():
        timelines = history.timeline, CommitTimeline(records, tolerance_ns=0)
        for read in filter(Record.is_read, records):
            proofs = (timeline.find_highest_before(read.call_ns) for timeline in timelines)
            yield from _check_selection(history, read, *max(proofs, key=lambda proof: proof[0]))
    yield from _check_retention(history)
    yield from _check_retirement_is_final(history)


def _check_selection(
    history: NameHistory, read: Record, committed_version: int, proof: Record | None
) -> Iterator[Violation]:
    version, step = read.details.get("version"), read.details.get("step")
    lowest_version = version or read.details.get("newer_than", 0) + 1
    if read.result == "ok":
        is_selected = version in (None, read.version) and step in (None, read.step)
        if not is_selected or read.version < lowest_version:
            yield Violation(Rule.WRONG_VERSION, read)
        elif version is None and step is None and read.version < committed_version:
            yield Violation(Rule.STALE_LATEST, read, proof)
    elif read.result == "not_found" and step is None:
        if lowest_version <= committed_version:
            yield Violation(Rule.VERSION_MISSING, read, proof)
    elif read.result == "not_found":
        # The directory forgets the step of a retired version.
        first = history.first_by_step.get(read.details["step"])
        if (
            first
            and first.version <= committed_version
            and history.get_earliest_retirement(first.version) > read.return_ns
        ):
            yield Violation(Rule.EARLY_RETIREMENT, read, first)
    elif read.result == "unavailable" and read.details.get("is_audit"):
        yield Violation(Rule.VERSION_UNREADABLE, read)


def _check_retention(history: NameHistory) -> Iterator[Violation]:
    times = RangeMaximum(map(history.get_earliest_retirement, history.get_possible_versions()))
    for record in history.records:
        if record.kind == "retired":
            is_allowed = times.find_maximum(record.get_versions()) <= record.return_ns
        elif record.is_read() and record.result == "retired":
            is_allowed = any(
                history.get_earliest_retirement(version) <= record.return_ns
                for version in history.find_selectable_versions(record)
            )
        else:
            continue
        if not is_allowed:
            yield Violation(Rule.EARLY_RETIREMENT, record, explanation=str(history.policy))


def _check_retirement_is_final(history: NameHistory) -> Iterator[Violation]:
    proofs: dict[int, Record] = {}
    for record in sorted(history.records, key=lambda record: -record.return_ns):
        if record.kind == "retired" or (record.operation, record.result) == ("retire", "ok"):
            # Only the ends of a range are indexed, which keeps the check linear.
            proofs[record.version] = proofs[record.get_versions()[-1]] = record
        elif record.is_read() and record.result == "retired" and "version" in record.details:
            proofs[record.details["version"]] = record
    for read in history.reads:
        proof = proofs.get(read.version) if read.result == "ok" else None
        if proof and proof.return_ns + history.tolerance_ns < read.call_ns:
            yield Violation(Rule.RETIREMENT_UNDONE, read, proof)

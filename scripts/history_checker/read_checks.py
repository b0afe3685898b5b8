"""Checks the versions that reads of a name return, and the reports of their retirement."""

from collections.abc import Iterator

from history_checker.name_history import CommitTimeline, NameHistory
from history_checker.range_maximum import RangeMaximum
from history_checker.records import NEVER, Record, group_records
from history_checker.rules import Rule, Violation


def check_reads(history: NameHistory) -> Iterator[Violation]:
    # One process has one clock, so its own records order its calls without any tolerance.
    for records in group_records(history.records, lambda record: record.process).values():
        timelines = history.timeline, CommitTimeline(records, tolerance_ns=0)
        for read in filter(Record.is_read, records):
            has_waited = read.result == "not_found" and read.details.get("wait")
            time_ns = read.get_earliest_expiry() if has_waited else read.call_ns
            proofs = (timeline.find_highest_before(time_ns) for timeline in timelines)
            yield from _check_selection(history, read, *max(proofs, key=lambda proof: proof[0]))
    yield from _check_missing_targets(history)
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
            newer_versions = range(read.version + 1, committed_version + 1)
            if read.operation != "list_entry" or any(
                history.get_earliest_rollback(newer) > read.return_ns for newer in newer_versions
            ):
                yield Violation(Rule.STALE_LATEST, read, proof)
        elif step is not None:
            step_version = history.find_committed_step_version(step, read.call_ns)
            if read.version < step_version:
                yield Violation(Rule.WRONG_VERSION, read, history.first_by_version[step_version])
    elif read.result == "omitted":
        if committed_version and not any(
            history.can_be_unlisted(latest, read.return_ns)
            for latest in history.find_selectable_versions(read)
        ):
            yield Violation(Rule.WRONG_LISTING, read, proof)
    elif read.result == "not_found" and step is None:
        if lowest_version <= committed_version:
            yield Violation(Rule.VERSION_MISSING, read, proof)
    elif read.result == "not_found":
        # The directory forgets the step of a retired version.
        step_version = history.find_committed_step_version(read.details["step"], read.call_ns)
        if step_version and not _can_select_retired_version(history, read):
            yield Violation(Rule.EARLY_RETIREMENT, read, history.first_by_version[step_version])
    elif read.result == "unavailable" and read.details.get("is_audit"):
        yield Violation(Rule.VERSION_UNREADABLE, read)


def _can_select_retired_version(history: NameHistory, read: Record) -> bool:
    return any(
        history.get_earliest_retirement(version) <= read.return_ns
        for version in history.find_selectable_versions(read)
    )


def _check_missing_targets(history: NameHistory) -> Iterator[Violation]:
    for call in history.records:
        if call.operation in ("ack", "retire") and call.result == "not_found":
            committed_version, proof = history.timeline.find_highest_before(call.call_ns)
            # An event proves its versions to the process that acknowledges it, on any clock.
            if call.subscription or call.get_versions()[-1] <= committed_version:
                yield Violation(Rule.VERSION_MISSING, call, proof)


def _check_retention(history: NameHistory) -> Iterator[Violation]:
    times = RangeMaximum(map(history.get_earliest_retirement, history.get_possible_versions()))
    # A deletion turns the data events that are queued on the subscriber's node into retired ones.
    deletions = (call for call in history.records if call.operation == "delete_stream")
    deletion_ns = min((call.call_ns - history.tolerance_ns for call in deletions), default=NEVER)
    for record in history.records:
        if record.kind == "retired":
            retirement_ns = min(times.find_maximum(record.get_versions()), deletion_ns)
            is_allowed = retirement_ns <= record.return_ns
        elif record.is_read() and record.result == "retired":
            is_allowed = _can_select_retired_version(history, record)
        else:
            continue
        if not is_allowed:
            policies = history.policies.find_policies(record.call_ns, record.return_ns)
            yield Violation(Rule.EARLY_RETIREMENT, record, explanation=str(policies))


def _check_retirement_is_final(history: NameHistory) -> Iterator[Violation]:
    for read in filter(Record.describes_version, history.reads):
        if proof := history.find_retirement_proof(read.version, read.call_ns):
            yield Violation(Rule.RETIREMENT_UNDONE, read, proof)
        elif history.is_retirement_due(read.version, read.call_ns):
            _, newest = history.timeline.find_highest_before(read.call_ns)
            yield Violation(Rule.LATE_RETIREMENT, read, newest)

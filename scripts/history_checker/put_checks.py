"""Checks that the versions of a name are exactly its committed puts, in a valid order."""

import bisect
import heapq
import itertools
from collections.abc import Iterator

from history_checker.name_history import NameHistory
from history_checker.records import NEVER, PayloadKey, Record, group_records
from history_checker.rules import Rule, Violation


def check_puts(history: NameHistory) -> Iterator[Violation]:
    yield from _check_versions(history)
    yield from _check_acknowledged_puts(history)
    yield from _check_sequence_errors(history)
    for puts in group_records(history.puts, Record.get_client).values():
        yield from _check_call_order(history, puts)


def find_closure_interval(closures: list[Record], tolerance_ns: int) -> tuple[int, int]:
    """Return the times between which the close_stream calls in `closures` took effect."""
    start_ns = min((call.call_ns for call in closures), default=NEVER)
    end_ns = min((call.return_ns for call in closures if call.result == "ok"), default=NEVER)
    return start_ns - tolerance_ns, end_ns + tolerance_ns


def check_closure(history: NameHistory, closures: list[Record]) -> Iterator[Violation]:
    """Check that puts are refused after the stream's close_stream calls, and not before them."""
    start_ns, end_ns = find_closure_interval(closures, history.tolerance_ns)
    for put in history.puts:
        if put.result == "invalid_argument" and put.return_ns < start_ns:
            yield Violation(Rule.UNEXPECTED_ERROR, put)
    for key, record in history.first_by_payload.items():
        if history.earliest_commit_by_payload.get(key, -NEVER) + history.tolerance_ns > end_ns:
            yield Violation(Rule.PUT_AFTER_CLOSE, record, *closures)


def _check_versions(history: NameHistory) -> Iterator[Violation]:
    for record in history.descriptions:
        first = history.first_by_version[record.version]
        key = record.get_payload_key()
        contents = key, record.size, record.checksum
        if contents != (first.get_payload_key(), first.size, first.checksum):
            yield Violation(Rule.VERSION_CHANGED, record, first)
        if record.version != history.first_by_payload[key].version:
            yield Violation(Rule.DUPLICATE_COMMIT, record, history.first_by_payload[key])

    attempts = group_records(history.puts, Record.get_payload_key)
    for key, record in history.first_by_payload.items():
        commit_ns = history.earliest_commit_by_payload.get(key, NEVER)
        if commit_ns > record.return_ns:
            yield Violation(Rule.UNCOMMITTED_VISIBLE, record, *attempts[key])
            continue
        if history.get_earliest_commit(record.version) > record.return_ns:
            yield Violation(Rule.VERSION_NUMBER_GAP, record)
        version, proof = history.timeline.find_highest_before(commit_ns + history.tolerance_ns)
        if record.version <= version:
            yield Violation(Rule.COMMIT_ORDER, record, proof)


def _check_acknowledged_puts(history: NameHistory) -> Iterator[Violation]:
    first_puts: dict[PayloadKey, Record] = {}
    for put in history.puts:
        if put.result == "ok" and first_puts.setdefault(put.get_payload_key(), put) is not put:
            yield Violation(Rule.DUPLICATE_COMMIT, put, first_puts[put.get_payload_key()])


def _check_sequence_errors(history: NameHistory) -> Iterator[Violation]:
    commits = sorted(
        (time_ns, step) for (step, _), time_ns in history.earliest_commit_by_payload.items()
    )
    earliest_commit_by_step = {step: time_ns for time_ns, step in reversed(commits)}
    highest_steps = [-NEVER, *itertools.accumulate((step for _, step in commits), max)]
    for put in history.puts:
        if "sequence" in put.details:
            continue  # See check_sequences.
        if put.result == "already_exists":
            is_explained = earliest_commit_by_step.get(put.step, NEVER) <= put.return_ns
        elif put.result == "stale_sequence":
            is_explained = highest_steps[bisect.bisect(commits, (put.return_ns, NEVER))] > put.step
        else:
            continue
        if not is_explained:
            yield Violation(Rule.WRONG_SEQUENCE_ERROR, put)


def _check_call_order(history: NameHistory, puts: list[Record]) -> Iterator[Violation]:
    """Check one client's puts, including asynchronous ones and those with an unknown outcome."""
    unordered: list[tuple[int, int, int, Record]] = []
    highest_version, highest_put = 0, None
    for index, put in enumerate(sorted(puts, key=lambda put: put.id)):
        if not (version := _find_committed_version(history, put)):
            continue
        while unordered and unordered[0][0] <= put.call_ns:
            _, earlier_version, _, earlier_put = heapq.heappop(unordered)
            if earlier_version > highest_version:
                highest_version, highest_put = earlier_version, earlier_put
        if version < highest_version:
            yield Violation(Rule.COMMIT_ORDER, put, highest_put)
        submitted_ns = put.details.get("submitted_ns", put.return_ns)
        heapq.heappush(unordered, (submitted_ns, version, index, put))


def _find_committed_version(history: NameHistory, put: Record) -> int:
    """Return the version that this very call committed, or 0 if none is known."""
    if put.result == "ok":
        return put.version
    # Another call with the same sequence can have committed the step.
    first = history.first_by_payload.get(put.get_payload_key())
    return first.version if first and not put.details.get("has_sequence", True) else 0

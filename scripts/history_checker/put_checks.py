"""Checks that the versions of a name are exactly its committed puts, in a valid order."""

import bisect
import heapq
import itertools
from collections.abc import Iterator

from history_checker.name_history import NameHistory
from history_checker.records import NEVER, Record, group_records
from history_checker.rules import Rule, Violation


def check_puts(history: NameHistory) -> Iterator[Violation]:
    yield from _check_versions(history)
    yield from _check_acknowledged_puts(history)
    yield from _check_sequence_errors(history)
    for puts in group_records(history.puts, lambda put: put.process).values():
        yield from _check_call_order(history, puts)


def _check_versions(history: NameHistory) -> Iterator[Violation]:
    for record in history.descriptions:
        first = history.first_by_version[record.version]
        if (record.step, record.size, record.checksum) != (first.step, first.size, first.checksum):
            yield Violation(Rule.VERSION_CHANGED, record, first)
        if record.version != history.first_by_step[record.step].version:
            yield Violation(Rule.DUPLICATE_COMMIT, record, history.first_by_step[record.step])

    attempts = group_records(history.puts, lambda put: put.step)
    for step, record in history.first_by_step.items():
        commit_ns = history.earliest_commit_by_step.get(step, NEVER)
        if commit_ns > record.return_ns:
            yield Violation(Rule.UNCOMMITTED_VISIBLE, record, *attempts[step])
            continue
        if history.get_earliest_commit(record.version) > record.return_ns:
            yield Violation(Rule.VERSION_NUMBER_GAP, record)
        version, proof = history.timeline.find_highest_before(commit_ns + history.tolerance_ns)
        if record.version <= version:
            yield Violation(Rule.COMMIT_ORDER, record, proof)


def _check_acknowledged_puts(history: NameHistory) -> Iterator[Violation]:
    first_by_step: dict[int, Record] = {}
    for put in history.puts:
        if put.result == "ok" and first_by_step.setdefault(put.step, put) is not put:
            yield Violation(Rule.DUPLICATE_COMMIT, put, first_by_step[put.step])


def _check_sequence_errors(history: NameHistory) -> Iterator[Violation]:
    commits = sorted((time_ns, step) for step, time_ns in history.earliest_commit_by_step.items())
    highest_steps = [-NEVER, *itertools.accumulate((step for _, step in commits), max)]
    for put in history.puts:
        if put.result == "already_exists":
            is_explained = history.earliest_commit_by_step.get(put.step, NEVER) <= put.return_ns
        elif put.result == "stale_sequence":
            is_explained = highest_steps[bisect.bisect(commits, (put.return_ns, NEVER))] > put.step
        else:
            continue
        if not is_explained:
            yield Violation(Rule.WRONG_SEQUENCE_ERROR, put)


def _check_call_order(history: NameHistory, puts: list[Record]) -> Iterator[Violation]:
    """Check one process's puts, including asynchronous ones and those with an unknown outcome."""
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
    if put.details.get("has_sequence", True) or put.step not in history.first_by_step:
        return 0
    return history.first_by_step[put.step].version

"""Checks a history that has a `rostrum recover`, which forgets log entries and skips numbers.

These are the promises that docs/recovery.md keeps. The history must delete no stream.
"""

import itertools
from collections.abc import Iterator

from history_checker.name_history import CommitTimeline
from history_checker.records import (
    NEVER,
    Record,
    get_stream,
    group_records,
    index_subscribe_calls,
    match_names,
)
from history_checker.rules import Rule, Violation
from history_checker.run_checks import RunOrderChecker


def check_recovered_history(records: list[Record], tolerance_ns: int) -> Iterator[Violation]:
    timelines = {}
    for name, calls in group_records(records, lambda record: record.name).items():
        timelines[name] = CommitTimeline(
            (call for call in calls if call.kind != "lost"), tolerance_ns
        )
        yield from _check_name(calls, timelines[name])
    for calls in group_records(records, lambda record: get_stream(record.name)).values():
        run_checker = RunOrderChecker(calls, tolerance_ns)
        yield from run_checker.check_order()
        yield from run_checker.check_first_starts()
    polls = (record for record in records if record.operation == "poll")
    polls_by_subscription = group_records(polls, lambda poll: (poll.process, poll.subscription))
    recovery_times = [record.call_ns for record in records if record.operation == "accept_loss"]
    for key, call in index_subscribe_calls(records).items():
        yield from _check_subscription(call, polls_by_subscription[key], timelines, recovery_times)


def _check_name(calls: list[Record], timeline: CommitTimeline) -> Iterator[Violation]:
    first_by_version: dict[int, Record] = {}
    payloads = {put.get_payload_key() for put in filter(Record.can_have_committed, calls)}
    for call in calls:
        version, proof = timeline.find_highest_before(call.call_ns)
        is_latest = call.is_read() and not call.details.keys() & {"version", "step", "newer_than"}
        if call.describes_version():
            first = first_by_version.setdefault(call.version, call)
            if first.get_payload_key() != call.get_payload_key():
                yield Violation(Rule.VERSION_CHANGED, call, first)
            if call.get_payload_key() not in payloads:
                yield Violation(Rule.UNCOMMITTED_VISIBLE, call)
            if call.operation == "put" and call.version <= version:
                yield Violation(Rule.COMMIT_ORDER, call, proof)
            if is_latest and call.version < version:
                yield Violation(Rule.STALE_LATEST, call, proof)
        elif call.is_read() and call.result == "not_found":
            requested_version = call.details.get("version", 1 if is_latest else NEVER)
            if requested_version <= version:
                yield Violation(Rule.VERSION_MISSING, call, proof)


def _check_subscription(
    call: Record,
    polls: list[Record],
    timelines: dict[str, CommitTimeline],
    recovery_times: list[int],
) -> Iterator[Violation]:
    events = sorted(filter(Record.is_event, polls), key=lambda poll: poll.id)
    events_by_name = group_records(events, lambda event: event.name)
    end = next((poll for poll in polls if poll.kind == "end"), None)
    needs_all_versions = not call.group and call.details["start"] == "earliest"
    matches = (match_names(sorted(timelines), pattern) for pattern in call.details["patterns"])
    for name in set(itertools.chain(*matches)):
        expected_version, previous_ns = 1, NEVER
        for event in events_by_name[name]:
            # A recovery forgets acknowledgements, so a member's next event can go back.
            has_recovered = any(
                previous_ns < time_ns < event.return_ns for time_ns in recovery_times
            )
            if event.version < expected_version and not (call.group and has_recovered):
                yield Violation(Rule.EVENT_ORDER, event, call)
            elif event.version > expected_version and needs_all_versions:
                yield Violation(Rule.EVENT_GAP, event, call)
            expected_version, previous_ns = event.get_versions().stop, event.call_ns
        version, proof = timelines[name].find_highest_before(NEVER)
        if end and needs_all_versions and expected_version <= version:
            yield Violation(Rule.EVENT_GAP, end, call, proof)

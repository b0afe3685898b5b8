"""Checks the order and completeness of subscriptions, and at-least-once delivery to groups (P3)."""

import functools
from collections.abc import Iterator

from history_checker.name_history import NameHistory
from history_checker.range_maximum import RangeMaximum
from history_checker.records import NEVER, Record, get_stream, group_records, match_names
from history_checker.rules import Rule, Violation


class SubscriptionChecker:
    def __init__(
        self, records: list[Record], histories: dict[str, NameHistory], tolerance_ns: int
    ) -> None:
        self._histories = histories
        self._sorted_names = sorted(histories)
        self._tolerance_ns = tolerance_ns
        self._earliest_closes = self._index_earliest_calls(records, "close_stream")
        self._earliest_deletions = self._index_earliest_calls(records, "delete_stream")
        acks = (record for record in records if (record.operation, record.result) == ("ack", "ok"))
        self._first_acks = {
            (ack.group, ack.name, ack.version): ack
            for ack in sorted(acks, key=lambda ack: -ack.return_ns)
        }
        # The members of a group share these results.
        self._get_names = functools.cache(self._match_names)
        self._get_ack_times = functools.cache(self._index_ack_times)
        self._get_last_to_finish = functools.cache(self._find_last_to_finish)

    def check_subscription(self, call: Record, polls: list[Record]) -> Iterator[Violation]:
        """Check the `polls` of the subscription that the subscribe `call` created."""
        patterns = tuple(call.details["patterns"])
        names = self._get_names(patterns)
        last_events: dict[str, Record] = {}
        end = None
        for poll in sorted(polls, key=lambda poll: poll.id):
            if poll.kind == "end":
                end = end or poll
            elif poll.is_event():
                if end or poll.name not in names:
                    yield Violation(Rule.UNEXPECTED_EVENT, poll, call, end)
                yield from self._check_event(call, poll, last_events.get(poll.name))
                last_events[poll.name] = poll
        if not end:
            return
        # A deletion ends a subscription without the remaining events.
        patterns = tuple(
            pattern
            for pattern in patterns
            if self._earliest_deletions.get(get_stream(pattern), NEVER) > end.return_ns
        )
        for stream in set(map(get_stream, patterns)):
            if self._earliest_closes.get(stream, NEVER) > end.return_ns:
                yield Violation(Rule.EARLY_END, end, call)
        if not call.group:
            yield from self._check_delivery(call, end, self._get_names(patterns), last_events)
        elif call.details["start"] == "earliest":
            yield from self._check_group_delivery(call, end, patterns, polls)

    def _check_event(
        self, call: Record, event: Record, previous: Record | None
    ) -> Iterator[Violation]:
        history = self._histories[event.name]
        expected_version = previous.get_versions().stop if previous else 1
        skipped = range(expected_version, event.version)
        if skipped and (previous or not self._precedes_start(call, history, skipped[-1])):
            if not call.group:
                yield Violation(Rule.EVENT_GAP, event, previous or call)
            elif (
                self._get_ack_times(call.group, event.name).find_maximum(skipped) > event.return_ns
            ):
                yield Violation(Rule.GROUP_GAP, event, previous or call)

        ack = self._first_acks.get((call.group, event.name, event.version))
        if (
            event.kind == "data"
            and ack
            and not ack.details.get("is_lost_event")
            and ack.return_ns + self._tolerance_ns < call.call_ns
        ):
            yield Violation(Rule.UNEXPECTED_EVENT, event, call, ack)
        if call.details["start"] == "latest":
            latest_version, proof = history.timeline.find_highest_before(call.call_ns)
            if event.version < latest_version:
                yield Violation(Rule.UNEXPECTED_EVENT, event, call, proof)

    @staticmethod
    def _precedes_start(call: Record, history: NameHistory, version: int) -> bool:
        return (
            call.details["start"] == "latest"
            and history.get_earliest_commit(version) <= call.return_ns
        )

    def _check_delivery(
        self, call: Record, end: Record, names: frozenset[str], last_events: dict[str, Record]
    ) -> Iterator[Violation]:
        for name in names:
            history = self._histories[name]
            version, proof = history.timeline.find_highest_before(NEVER)
            if event := last_events.get(name):
                is_delivered = version in event.get_versions()
            else:
                is_delivered = version == 0 or self._precedes_start(call, history, version)
            if not is_delivered:
                yield Violation(Rule.EVENT_GAP, end, event or call, proof)

    def _check_group_delivery(
        self, call: Record, end: Record, patterns: tuple[str, ...], polls: list[Record]
    ) -> Iterator[Violation]:
        # Only a member that holds unacknowledged versions may end before the others acknowledge.
        needs_acks = all(
            (ack := self._first_acks.get((call.group, event.name, event.version)))
            and ack.get_versions() == event.get_versions()
            and ack.return_ns + self._tolerance_ns < end.call_ns
            for event in filter(Record.is_event, polls)
        )
        time_ns, name, version = self._get_last_to_finish(call.group, patterns, needs_acks)
        if time_ns > end.return_ns:
            state = "acknowledged" if needs_acks else "delivered"
            explanation = f"Version {version} of {name!r} was not {state} at the end."
            yield Violation(Rule.GROUP_GAP, end, call, explanation=explanation)

    def _find_last_to_finish(
        self, group: str, patterns: tuple[str, ...], needs_acks: bool
    ) -> tuple[int, str, int]:
        """Return the time, name and version of the last acknowledgement or delivery to `group`."""
        last = -NEVER, "", 0
        for name in self._get_names(patterns):
            history = self._histories[name]
            times = {
                version: history.get_earliest_ack(group, version)
                for version in range(1, history.highest_version + 1)
            }
            for event in history.records:
                if not needs_acks and event.group == group and event.is_event():
                    for version in event.get_versions():
                        times[version] = min(times[version], event.call_ns - self._tolerance_ns)
            last = max([last, *((time_ns, name, version) for version, time_ns in times.items())])
        return last

    def _index_ack_times(self, group: str, name: str) -> RangeMaximum:
        history = self._histories[name]
        versions = history.get_possible_versions()
        return RangeMaximum(history.get_earliest_ack(group, version) for version in versions)

    def _index_earliest_calls(self, records: list[Record], operation: str) -> dict[str, int]:
        calls = (record for record in records if record.operation == operation)
        return {
            stream: min(call.call_ns for call in stream_calls) - self._tolerance_ns
            for stream, stream_calls in group_records(calls, lambda call: call.name).items()
        }

    def _match_names(self, patterns: tuple[str, ...]) -> frozenset[str]:
        return frozenset(
            name for pattern in patterns for name in match_names(self._sorted_names, pattern)
        )

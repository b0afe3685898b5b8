"""Checks that a nack or an expired ack_timeout explains each repeated event (P3)."""

import itertools
from collections import Counter
from collections.abc import Iterator

from history_checker.records import NEVER, Record, group_records, index_subscribe_calls
from history_checker.rules import Rule, Violation


class RepeatChecker:
    def __init__(self, records: list[Record], tolerance_ns: int) -> None:
        self._tolerance_ns = tolerance_ns
        self._subscribe_calls = index_subscribe_calls(records)
        self._calls = group_records(
            (record for record in records if record.group),
            lambda record: (record.group, record.name),
        )

    def check_repeats(self, polls: list[Record]) -> Iterator[Violation]:
        """Check that each repeat among one subscription's `polls` has its own cause."""
        events = sorted(filter(Record.is_event, polls), key=lambda event: event.id)
        for name_events in group_records(events, lambda event: event.name).values():
            repeat_counts: Counter[int] = Counter()
            for previous, event in itertools.pairwise(name_events):
                if event.version >= previous.get_versions().stop:
                    continue
                repeat_counts[event.version] += 1
                first = next(
                    item for item in name_events if item.get_versions().stop > event.version
                )
                if repeat_counts[event.version] > self._count_causes(first, event):
                    yield Violation(Rule.EVENT_ORDER, event, previous)

    def _count_causes(self, first: Record, repeat: Record) -> int:
        """Count the nacks and timeouts that can have rewound the name between the two events."""
        calls = self._calls[repeat.group, repeat.name]
        acks = [call for call in calls if (call.operation, call.result) == ("ack", "ok")]
        finished_versions = {
            ack.version
            for ack in acks
            if ack.version < repeat.version and ack.return_ns + self._tolerance_ns < first.call_ns
        }
        return sum(
            self._find_earliest_rewind(call, acks) <= repeat.return_ns + self._tolerance_ns
            for call in calls
            if call.version in range(repeat.get_versions().stop)
            and call.version not in finished_versions
        )

    def _find_earliest_rewind(self, call: Record, acks: list[Record]) -> int:
        if call.operation == "nack":
            return call.call_ns
        if not call.is_event():
            return NEVER
        details = self._subscribe_calls[call.process, call.subscription].details
        expiry_ns: int = call.call_ns + details.get("ack_timeout_ns", NEVER)
        is_acknowledged = any(
            (ack.process, ack.version) == (call.process, call.version)
            and call.return_ns < ack.call_ns
            and ack.return_ns < expiry_ns
            for ack in acks
        )
        return NEVER if is_acknowledged else expiry_ns

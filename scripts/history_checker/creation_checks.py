"""Checks that create_stream is refused only if it can retire an earlier version."""

from collections.abc import Iterator

from history_checker.records import Record
from history_checker.rules import Rule, Violation

_CONDITIONS = ("until_consumed", "keep_last", "min_age_ns", "keep_steps")


def check_refused_creations(calls: list[Record], tolerance_ns: int) -> Iterator[Violation]:
    """`calls` belong to one lifetime of one stream."""
    creations = [call for call in calls if call.operation == "create_stream"]
    for call in creations:
        if call.result != "invalid_argument":
            continue
        has_condition = any(call.details.get(key) is not None for key in _CONDITIONS)
        has_earlier_put = any(
            put.can_have_committed() and put.call_ns < call.return_ns + tolerance_ns
            for put in calls
        )
        is_created = any(
            other.result == "ok" and other.return_ns + tolerance_ns < call.call_ns
            for other in creations
        )
        if not has_condition or not has_earlier_put or is_created:
            yield Violation(Rule.UNEXPECTED_ERROR, call)

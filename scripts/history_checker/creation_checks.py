"""Checks that create_stream is refused only if it can retire an earlier version."""

from collections import Counter
from collections.abc import Iterator

from history_checker.records import Record
from history_checker.rules import Rule, Violation

_CONDITIONS = ("until_consumed", "keep_last", "min_age_ns", "keep_steps")


def _can_retire_version(creation: Record, earlier_calls: list[Record]) -> bool:
    """Return whether every condition can be met without a further put or acknowledgement."""
    settings = creation.details
    puts = [call for call in earlier_calls if call.can_have_committed()]
    max_put_count = max(Counter(put.name for put in puts).values(), default=0)
    groups = {call.group for call in earlier_calls if call.operation == "ack"}
    return (
        any(settings.get(key) is not None for key in _CONDITIONS)
        and max_put_count > (settings.get("keep_last") or 0)
        and len({put.step for put in puts}) > (settings.get("keep_steps") or 0)
        and groups.issuperset(settings.get("until_consumed") or ())
    )


def check_refused_creations(calls: list[Record], tolerance_ns: int) -> Iterator[Violation]:
    """`calls` belong to one lifetime of one stream."""
    creations = [call for call in calls if call.operation == "create_stream"]
    for call in creations:
        if call.result != "invalid_argument":
            continue
        earlier_calls = [other for other in calls if other.call_ns < call.return_ns + tolerance_ns]
        is_created = any(
            other.result == "ok" and other.return_ns + tolerance_ns < call.call_ns
            for other in creations
        )
        if is_created or not _can_retire_version(call, earlier_calls):
            yield Violation(Rule.UNEXPECTED_ERROR, call)

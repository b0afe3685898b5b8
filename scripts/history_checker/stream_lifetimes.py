"""Divides a stream's history at its deletions, so that the other rules need not know of them.

After its nth deletion, the stream "s" is renamed to "s*n", which no real stream can be. Its version
numbers, sequences, acknowledgements and settings are then checked like those of a new stream.
"""

import bisect
import dataclasses
from collections.abc import Iterable, Iterator

from history_checker.records import Record, get_stream, group_records, index_subscribe_calls
from history_checker.rules import Rule, Violation
from history_checker.success_index import SuccessIndex

_STREAM_CALLS = ("create_stream", "update_stream", "close_stream", "delete_stream")


class _Lifetimes:
    """The intervals between the deletions of one stream, indexed from 0."""

    def __init__(self, records: list[Record], tolerance_ns: int) -> None:
        self._stream_calls = SuccessIndex(
            (call for call in records if call.operation in _STREAM_CALLS), tolerance_ns
        )
        by_operation = group_records(records, lambda record: record.operation)
        puts = group_records(by_operation["put"], lambda put: (put.get_client(), put.name))
        self._puts = {key: SuccessIndex(calls, tolerance_ns=0) for key, calls in puts.items()}

        # Overlapping deletions, such as a call that timed out and its repetition, count as one.
        self._deletion_starts: list[int] = []
        self._deletion_ends: list[int] = []
        deletions = SuccessIndex(by_operation["delete_stream"], tolerance_ns)
        for call in sorted(by_operation["delete_stream"], key=lambda call: call.call_ns):
            start_ns = call.call_ns - tolerance_ns
            end_ns = deletions.find_latest_effect(call) + tolerance_ns
            if self._deletion_ends and start_ns <= self._deletion_ends[-1]:
                self._deletion_ends[-1] = max(self._deletion_ends[-1], end_ns)
            else:
                self._deletion_starts.append(start_ns)
                self._deletion_ends.append(end_ns)

    def find_indexes(self, call: Record) -> range:
        """Return the lifetimes in which `call` can have taken effect."""
        end_ns = call.return_ns
        if call.operation in _STREAM_CALLS:
            end_ns = self._stream_calls.find_latest_effect(call)
        elif call.can_have_committed():
            end_ns = self._puts[call.get_client(), call.name].find_latest_effect(call)
        first_index = bisect.bisect_left(self._deletion_ends, call.call_ns)
        return range(first_index, bisect.bisect_right(self._deletion_starts, end_ns) + 1)


def _rename(name: str, index: int) -> str:
    stream, separator, rest = name.partition("/")
    return f"{stream}*{index}{separator}{rest}" if index else name


def _remove_outcome(call: Record) -> Record | None:
    """Return a call that may or may not have had the effect of `call`, or None for a read."""
    if call.can_have_committed():
        return dataclasses.replace(call, result="outcome_unknown", version=0)
    if call.operation in ("put", "ack", "retire", "retire_after_step", *_STREAM_CALLS):
        return dataclasses.replace(call, result="unavailable")
    return None


def split_lifetimes(records: list[Record], tolerance_ns: int) -> Iterator[Record]:
    """Yield the renamed records. A write that overlaps a deletion appears on both sides of it."""
    lifetimes = {
        stream: _Lifetimes(calls, tolerance_ns)
        for stream, calls in group_records(records, lambda call: get_stream(call.name)).items()
        if any(call.operation == "delete_stream" for call in calls)
    }

    def find_indexes(name: str, call: Record) -> range:
        stream = get_stream(name)
        return lifetimes[stream].find_indexes(call) if stream in lifetimes else range(1)

    subscribe_calls = index_subscribe_calls(records)
    for record in records:
        if record.operation == "subscribe":
            patterns = {name: find_indexes(name, record) for name in record.details["patterns"]}
            if all(len(indexes) == 1 for indexes in patterns.values()):
                renamed = [_rename(pattern, indexes[0]) for pattern, indexes in patterns.items()]
                yield dataclasses.replace(record, details=record.details | {"patterns": renamed})
        elif get_stream(record.name) not in lifetimes:
            yield record
        elif record.operation == "delete_stream":
            index = find_indexes(record.name, record)[0]
            yield dataclasses.replace(record, name=_rename(record.name, index))
        else:
            # Events and their acknowledgements belong to the lifetime of their subscription.
            origin = subscribe_calls.get((record.process, record.subscription), record)
            indexes = find_indexes(record.name, origin)
            is_certain = len(indexes) == 1 and (
                record.is_event() or indexes == find_indexes(record.name, record)
            )
            if call := record if is_certain else _remove_outcome(record):
                for index in indexes:
                    yield dataclasses.replace(call, name=_rename(call.name, index))


def check_deletions(records: Iterable[Record]) -> Iterator[Violation]:
    """Check that no put is visible in two lifetimes. `records` come from split_lifetimes."""
    first_records: dict[object, Record] = {}
    for record in filter(Record.describes_version, records):
        stream, _, rest = record.name.partition("/")
        key = stream.partition("*")[0], rest, record.get_payload_key()
        first = first_records.setdefault(key, record)
        if first.name != record.name:
            yield Violation(Rule.DELETION_UNDONE, record, first)

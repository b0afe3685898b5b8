"""Ordered delivery of the versions of matching names."""

from __future__ import annotations

import dataclasses
from typing import TYPE_CHECKING, Literal, TypeAlias

from rostrum._payload import decode_payload
from rostrum.objects import DEFAULT_TIMEOUT, EventSequence, Object, decode_info_fields

if TYPE_CHECKING:
    from rostrum import _native

EventKind: TypeAlias = Literal["data", "retired", "lost", "rollback", "incomplete"]
_EVENT_KINDS: tuple[EventKind, ...] = ("data", "retired", "lost", "rollback", "incomplete")


@dataclasses.dataclass(slots=True, eq=False)
class Event:
    """One version with its `object`, or the retired or lost range `version`..`last_version`.

    A "rollback" event has the stream as its `name`: the steps above `step`, or all if that is None,
    were abandoned. An "incomplete" event is a version whose `step` will never be complete.
    """

    kind: EventKind
    name: str
    version: int
    last_version: int
    object: Object | None
    step: int | None
    sequence: EventSequence | None
    _subscription: _native.Subscription = dataclasses.field(repr=False)

    def ack(self, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Commit the group's acknowledgement of the event. Does nothing without a group."""
        kind = _EVENT_KINDS.index(self.kind)
        self._subscription.ack(self.name, self.version, self.last_version, kind, timeout)


class Subscription:
    """An iterator over events, from `Client.subscribe`.

    Iteration ends after `close`, or when every subscribed stream is closed and fully delivered.
    """

    def __init__(self, native: _native.Subscription) -> None:
        self._native = native

    @property
    def ended(self) -> bool:
        """Whether no further event can arrive."""
        return self._native.has_ended()

    def poll(self, timeout: float | None = DEFAULT_TIMEOUT) -> Event | None:
        """Return the next event, or None after `timeout` seconds or at the end."""
        event = self._native.poll(timeout)
        if event is None:
            return None
        kind, name, version, last_version, content, step, sequence = event
        delivered = (
            None
            if content is None
            else Object(*decode_info_fields(content[0]), decode_payload(content[1]))
        )
        event_sequence = None if sequence is None else EventSequence(*sequence)
        return Event(
            _EVENT_KINDS[kind],
            name,
            version,
            last_version,
            delivered,
            step,
            event_sequence,
            self._native,
        )

    def close(self) -> None:
        """Leave the group, whose other members receive what is not acknowledged."""
        self._native.close()

    def __iter__(self) -> Subscription:
        return self

    def __next__(self) -> Event:
        event = self.poll(None)
        if event is None:
            raise StopIteration
        return event

    def __enter__(self) -> Subscription:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

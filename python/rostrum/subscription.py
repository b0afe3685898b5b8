"""Ordered delivery of the versions of matching names."""

from __future__ import annotations

import dataclasses
from collections.abc import Iterable
from typing import Literal, NamedTuple, TypeAlias

from rostrum import _exit, _native
from rostrum._payload import decode_payload
from rostrum.errors import InvalidArgumentError
from rostrum.objects import DEFAULT_TIMEOUT, EventSequence, Object, decode_info_fields

EventKind: TypeAlias = Literal["data", "retired", "lost", "rollback", "incomplete"]
_EVENT_KINDS: tuple[EventKind, ...] = ("data", "retired", "lost", "rollback", "incomplete")


class AckFuture:
    """The pending result of `Event.ack_async`. Dropping it does not cancel the acknowledgement."""

    __slots__ = ("_native",)

    def __init__(self, native: _native.AckFuture) -> None:
        self._native = native

    def done(self) -> bool:
        """Return whether the acknowledgement has committed or failed."""
        return self._native.is_done()

    def result(self, timeout: float | None = None) -> None:
        """Wait for the commit, or raise its error.

        Raises OutcomeUnknownError if it is still running after `timeout` seconds. It can be called
        again.
        """
        self._native.wait(timeout)


class _EventSource(NamedTuple):
    subscription: _native.Subscription
    group: str
    space_id: int


@dataclasses.dataclass(slots=True, eq=False)
class Event:
    """One version with its `object`, or the retired or lost range `version`..`last_version`.

    A "rollback" event has the stream as its `name`: the steps above `step`, or all if that is None,
    were abandoned. If it has a `pattern`, that holds only for the matching names. An "incomplete"
    event is a version whose `step` will never be complete. `delivery_count` counts the
    deliveries to any member of the group, and is a lower bound after a failover.
    """

    kind: EventKind
    name: str
    version: int
    last_version: int
    object: Object | None
    step: int | None
    sequence: EventSequence | None
    _source: _EventSource = dataclasses.field(repr=False)
    _epoch: int = dataclasses.field(repr=False)
    pattern: str | None = None
    delivery_count: int = 1

    def ack(self, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Commit the group's acknowledgement of the event. Does nothing without a group.

        Idempotent. Raises NotFoundError if the event's stream has been deleted.
        """
        kind = _EVENT_KINDS.index(self.kind)
        self._source.subscription.ack(
            self.name, self.version, self.last_version, kind, self._epoch, timeout
        )

    def ack_async(self, timeout: float | None = DEFAULT_TIMEOUT) -> AckFuture:
        """Start `ack`, which commits in a batch with others. `flush` and `close` wait for it."""
        _exit.finish_puts_at_exit()
        return AckFuture(_native.ack_async(self._source.subscription, _encode_ack(self), timeout))

    def nack(self, timeout: float | None = DEFAULT_TIMEOUT) -> None:
        """Have the event delivered again, to any member, and then its name's later versions.

        Raises InvalidArgumentError without a group, and for a "rollback" event.
        """
        _native.nack(self._source.subscription, _encode_ack(self), self.delivery_count, timeout)


def _encode_ack(event: Event) -> _native.AckFields:
    kind = _EVENT_KINDS.index(event.kind)
    _, group, space_id = event._source
    return event.name, event.version, event.last_version, kind, event._epoch, group, space_id


def encode_acks(events: Iterable[Event]) -> list[_native.AckFields]:
    """Convert the argument of `Client.ack_many`."""
    if not isinstance(events, Iterable):
        raise InvalidArgumentError(f"events is {events!r}; it must be an iterable of Event")
    encoded = []
    for event in events:
        if not isinstance(event, Event):
            raise InvalidArgumentError(f"events contains {event!r}, which is not an Event")
        encoded.append(_encode_ack(event))
    return encoded


def encode_ranges(ranges: Iterable[tuple[str, int | range]]) -> list[tuple[str, int, int]]:
    """Convert the argument of `Client.ack_ranges`."""
    if not isinstance(ranges, Iterable):
        raise InvalidArgumentError(f"ranges is {ranges!r:.200}; it must be an iterable of pairs")
    encoded = []
    for pair in ranges:
        if not isinstance(pair, tuple | list) or len(pair) != 2:
            raise InvalidArgumentError(
                f"ranges contains {pair!r:.200}, which is not a (name, version) or (name, range)"
            )
        name, versions = pair
        if not isinstance(versions, range):
            encoded.append((name, versions, versions))
        elif versions.step != 1:
            raise InvalidArgumentError(f"the versions of {name!r} are {versions}; step must be 1")
        elif versions:
            encoded.append((name, versions.start, versions.stop - 1))
    return encoded


def _decode_event(fields: _native.Event, source: _EventSource) -> Event:
    kind, name, version, last_version, content, step, sequence, epoch, pattern, delivery_count = (
        fields
    )
    delivered = (
        None
        if content is None
        else Object(*decode_info_fields(content[0]), decode_payload(content[1]))
    )
    return Event(
        _EVENT_KINDS[kind],
        name,
        version,
        last_version,
        delivered,
        step,
        None if sequence is None else EventSequence(*sequence),
        source,
        epoch,
        pattern or None,
        delivery_count,
    )


class Subscription:
    """An iterator over events, from `Client.subscribe`.

    Iteration ends after `close`, or when every subscribed stream is closed and fully delivered.
    Dropping the last reference closes it. Its events can still be acknowledged.
    """

    def __init__(self, native: _native.Subscription, group: str, space_id: int) -> None:
        self._native = native
        self._source = _EventSource(native, group, space_id)
        self._received_events: list[_native.Event] = []

    def __del__(self) -> None:
        self._native.close()

    @property
    def ended(self) -> bool:
        """Whether no further event can arrive."""
        return self._native.has_ended() and not self._received_events

    def poll(self, timeout: float | None = DEFAULT_TIMEOUT) -> Event | None:
        """Return the next event, or None after `timeout` seconds or at the end."""
        native, received = self._native, self._received_events
        try:
            # An event leaves `received` after the last point at which a signal handler can raise.
            while received or native.poll(received, timeout):
                for fields in received[:1]:
                    try:
                        event = _decode_event(fields, self._source)
                    except InvalidArgumentError as error:
                        received[:] = [other for other in received if other is not fields]
                        event = _decode_event((*fields[:4], None, *fields[5:]), self._source)
                        # The caller has no event to acknowledge or nack.
                        _native.report_undecodable(
                            native, _encode_ack(event), event.delivery_count, DEFAULT_TIMEOUT
                        )
                        raise InvalidArgumentError(
                            f"cannot decode version {event.version} of {event.name!r}: {error}"
                        ) from None
                    if received and received[0] is fields:  # Unless another thread has taken it.
                        del received[0]
                        return event
        except BaseException:
            # A notebook keeps an interrupt's traceback, which must not keep the group's member.
            del self
            raise
        return None

    def close(self) -> None:
        """Leave the group, whose other members receive what is not acknowledged."""
        self._native.close()
        self._received_events.clear()

    def __iter__(self) -> Subscription:
        return self

    def __next__(self) -> Event:
        try:
            event = self.poll(None)
        finally:
            del self  # As in poll.
        if event is None:
            raise StopIteration
        return event

    def __enter__(self) -> Subscription:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

"""A subscription repeats a version only after a nack or an expired ack_timeout."""

import pytest

from history_builder import History
from history_checker import Rule


def record_event_call(history, operation, event, **fields):
    fields = {"process": "poll", "group": event.group, "subscription": event.subscription} | fields
    return history.add(operation, version=event.version, **fields)


@pytest.mark.parametrize("result", ["ok", "unavailable"])
def test_nack_explains_one_repeat_of_its_version_and_the_later_ones(result):
    history = History(2)
    member = history.subscribe("g")
    first = history.poll(member, 1)
    history.poll(member, 2)
    record_event_call(history, "nack", first, result=result)
    history.poll(member, 1)
    history.poll(member, 2)
    assert not history.check()
    history.poll(member, 1)
    assert history.check() == {Rule.EVENT_ORDER}


@pytest.mark.parametrize(
    "fields", [{"version": 2}, {"group": "other"}, {"name": "s/b"}, {"call_ns": 1000}], ids=str
)
def test_nack_of_a_later_version_or_another_group_name_or_time_explains_no_repeat(fields):
    history = History(2)
    member = history.subscribe("g")
    history.poll(member, 1)
    history.poll(member, 2)
    history.add("nack", **{"version": 1, "group": "g"} | fields)
    history.poll(member, 1)
    assert history.check() == {Rule.EVENT_ORDER}


def test_nack_of_an_acknowledged_version_explains_no_later_repeat():
    history = History(2)
    member = history.subscribe("g")
    record_event_call(history, "nack", history.poll(member, 1))
    record_event_call(history, "ack", history.poll(member, 1))
    history.poll(member, 2)
    history.poll(member, 2)
    assert history.check() == {Rule.EVENT_ORDER}


@pytest.mark.parametrize(
    ("ack_timeout_ns", "is_acknowledged", "expected"),
    [(50, False, set()), (500, False, {Rule.EVENT_ORDER}), (50, True, {Rule.EVENT_ORDER})],
)
def test_only_an_expired_ack_timeout_explains_a_repeat(ack_timeout_ns, is_acknowledged, expected):
    history = History(1)
    member = history.subscribe("g")
    member.details["ack_timeout_ns"] = ack_timeout_ns
    event = history.poll(member, 1)
    if is_acknowledged:
        record_event_call(history, "ack", event)
    history.poll(member, 1, call_ns=200, return_ns=205)
    assert history.check() == expected

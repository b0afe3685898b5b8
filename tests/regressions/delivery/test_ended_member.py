"""A member that has ended takes no name of the reopened stream."""

import pytest

pytestmark = pytest.mark.tmpfs

NAME_COUNT = 20


def test_new_member_receives_every_name(start_cluster):
    client = start_cluster(3, failure_timeout="40s").connect("n0")
    client.create_stream("data", until_consumed=["analysis"])
    client.put("data/first", b"x")
    client.close_stream("data")
    first_member = client.subscribe("data/*", group="analysis")
    for event in first_member:
        event.ack()
    assert first_member.ended

    client.reopen_stream("data")
    second_member = client.subscribe("data/*", group="analysis")
    for index in range(NAME_COUNT):
        client.put(f"data/{index}", b"x")
    client.close_stream("data")
    event_count = 0
    while event := second_member.poll(30):
        event.ack()
        event_count += 1
    assert first_member.poll(1) is None
    assert (event_count, second_member.ended) == (NAME_COUNT, True)

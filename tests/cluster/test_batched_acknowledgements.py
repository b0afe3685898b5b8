"""`ack_many`, `ack_ranges` and `ack_async`."""

import sys

import pytest

import rostrum
from harness import make_environment, run_program

GROUP = "analysis"


def put_backlog(client, stream, name_count, version_count):
    client.create_stream(stream, until_consumed=[GROUP])
    for _ in range(version_count):
        for index in range(name_count):
            client.put_async(f"{stream}/{index}", b"sample")
    client.flush()


def list_backlog(client, stream):
    return client.list_unacknowledged(f"{stream}/*", GROUP).ranges


def test_ack_many_acknowledges_exactly_its_events(shared_cluster, stream):
    client = shared_cluster.connect()
    put_backlog(client, stream, 50, 100)  # More than one batch, and than one log entry.
    with client.subscribe(f"{stream}/*", group=GROUP) as subscription:
        events = [subscription.poll(60) for _ in range(5000)]
        client.ack_many(
            event for event in events if (event.name, event.version) != (f"{stream}/7", 3)
        )
        client.ack_many([])
    assert list_backlog(client, stream) == [(f"{stream}/7", range(3, 4))]
    assert client.get(f"{stream}/7", version=3).version == 3
    with pytest.raises(rostrum.RetiredError):
        client.get(f"{stream}/7", version=4)


def test_failed_acknowledgement_does_not_affect_the_others(shared_cluster, stream):
    client = shared_cluster.connect()
    deleted_stream = f"{stream}-deleted"
    put_backlog(client, deleted_stream, 4, 1)
    put_backlog(client, stream, 4, 1)
    with client.subscribe([f"{deleted_stream}/*", f"{stream}/*"], group=GROUP) as subscription:
        events = [subscription.poll(60) for _ in range(8)]
    client.delete_stream(deleted_stream)
    put_backlog(client, deleted_stream, 4, 1)
    with pytest.raises(rostrum.NotFoundError, match="4 of 8 acknowledgements failed"):
        client.ack_many(events)
    assert list_backlog(client, stream) == []
    assert len(list_backlog(client, deleted_stream)) == 4


def test_ack_ranges_takes_a_backlog(shared_cluster, stream):
    client = shared_cluster.connect()
    put_backlog(client, stream, 3, 700)  # A range needs two log entries.
    backlog = client.list_unacknowledged(f"{stream}/*", GROUP)
    client.ack_ranges([*backlog.ranges[:2], (f"{stream}/2", 1)], GROUP, backlog.epoch)
    assert list_backlog(client, stream) == [(f"{stream}/2", range(2, 701))]
    with pytest.raises(rostrum.NotFoundError, match="has not been published"):
        client.ack_ranges([(f"{stream}/2", range(2, 702))], GROUP, backlog.epoch)
    assert list_backlog(client, stream) == [(f"{stream}/2", range(2, 701))]


@pytest.mark.parametrize("versions", [0, -1, "1", range(2), range(1, 5, 2)])
def test_invalid_range_acknowledges_nothing(shared_cluster, stream, versions):
    client = shared_cluster.connect()
    put_backlog(client, stream, 2, 1)
    backlog = client.list_unacknowledged(f"{stream}/*", GROUP)
    with pytest.raises(rostrum.InvalidArgumentError, match="version"):
        client.ack_ranges([(f"{stream}/0", 1), (f"{stream}/1", versions)], GROUP, backlog.epoch)
    assert list_backlog(client, stream) == backlog.ranges


@pytest.mark.parametrize("ranges", [None, 1, "ab", ("a/0", 1), [("a/0", 1, 2)]])
def test_ack_ranges_refuses_what_is_no_list_of_pairs(shared_cluster, ranges):
    with pytest.raises(rostrum.InvalidArgumentError, match="ranges"):
        shared_cluster.connect().ack_ranges(ranges, GROUP, 0)


def test_ack_many_refuses_what_is_no_event_of_its_space(shared_cluster, start_cluster, stream):
    clients = [shared_cluster.connect(), start_cluster(3).connect()]
    for client in clients:
        put_backlog(client, stream, 1, 1)
    event = clients[0].subscribe(f"{stream}/*", group=GROUP).poll(60)
    with pytest.raises(rostrum.InvalidArgumentError, match="another space"):
        clients[1].ack_many([event])
    for events in (event, [event.name]):
        with pytest.raises(rostrum.InvalidArgumentError, match="events"):
            clients[0].ack_many(events)
    assert all(list_backlog(client, stream) for client in clients)


@pytest.mark.parametrize("waiting_call", ["result", "flush", "close_subscription", "close_client"])
def test_call_waits_for_ack_async(shared_cluster, stream, waiting_call):
    client = shared_cluster.connect()
    put_backlog(client, stream, 20, 50)
    subscription = client.subscribe(f"{stream}/*", group=GROUP)
    futures = [subscription.poll(60).ack_async() for _ in range(1000)]
    {
        "result": futures[-1].result,
        "flush": client.flush,
        "close_subscription": subscription.close,
        "close_client": client.close,
    }[waiting_call]()
    assert all(future.done() and future.result() is None for future in futures)
    assert list_backlog(shared_cluster.connect(), stream) == []


def test_exit_waits_for_ack_async(shared_cluster, stream):
    client = shared_cluster.connect()
    put_backlog(client, stream, 20, 10)
    program = f"""
import rostrum
subscription = rostrum.connect().subscribe("{stream}/*", group="{GROUP}")
for _ in range(200):
    subscription.poll(60).ack_async()
"""
    run_program(sys.executable, "-c", program, env=make_environment(shared_cluster.space))
    assert list_backlog(client, stream) == []


def test_failure_of_ack_async_is_raised_once(shared_cluster, stream):
    client = shared_cluster.connect()
    put_backlog(client, stream, 2, 1)
    subscription = client.subscribe(f"{stream}/*", group=GROUP)
    observed_event, unobserved_event = subscription.poll(60), subscription.poll(60)
    client.delete_stream(stream)
    with pytest.raises(rostrum.NotFoundError):
        observed_event.ack_async().result()
    unobserved_event.ack_async()
    with pytest.raises(rostrum.NotFoundError, match=unobserved_event.name):
        client.flush()
    client.flush()


def test_events_without_a_group_need_no_acknowledgement(shared_cluster, stream):
    client = shared_cluster.connect()
    put_backlog(client, stream, 1, 1)
    event = client.subscribe(f"{stream}/*").poll(60)
    assert event.ack_async().done()
    client.ack_many([event])
    assert len(list_backlog(client, stream)) == 1

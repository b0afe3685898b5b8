"""A reference to a version of a deleted stream never reaches the stream's successor."""

import concurrent.futures

import pytest

import rostrum


def recreate_stream(client, stream):
    client.delete_stream(stream)
    client.create_stream(stream, until_consumed=["group"])
    client.put(stream, b"data")


def evict_deletions(client):
    """Delete more streams than the cluster map has entries for."""
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        list(pool.map(client.delete_stream, [f"other{index}" for index in range(1100)]))


def test_backlog_epoch_binds_gets_and_acknowledgements(shared_cluster, stream):
    client = shared_cluster.connect()
    recreate_stream(client, stream)
    epoch = client.list_unacknowledged(stream, "group").epoch
    assert client.get(stream, 1, epoch=epoch).data == b"data"
    recreate_stream(client, stream)
    with pytest.raises(rostrum.NotFoundError, match="deleted"):
        client.get(stream, 1, epoch=epoch)
    with pytest.raises(rostrum.NotFoundError, match="deleted"):
        client.ack(stream, 1, "group", epoch=epoch)
    backlog = client.list_unacknowledged(stream, "group")
    assert backlog.ranges == [(stream, range(1, 2))]
    assert backlog.deletion_epoch > epoch


def test_old_event_acknowledges_nothing_after_its_deletion_is_forgotten(start_cluster):
    client = start_cluster(1, tolerated_failures=0).connect()
    old_events = []
    for stream in ("declared", "undeclared"):
        client.put(stream, b"old")
        with client.subscribe(stream, group="group") as subscription:
            old_events.append(subscription.poll())
        client.delete_stream(stream)
    bystander = client.subscribe("bystander", group="group")
    evict_deletions(client)
    client.create_stream("declared", until_consumed=["group"])
    for event in old_events:
        client.put(event.name, b"new")
        with pytest.raises(rostrum.NotFoundError):
            event.ack()
        assert client.list_unacknowledged(event.name, "group").ranges == [(event.name, range(1, 2))]
        client.ack(event.name, 1, "group")
    client.put("bystander", b"")
    bystander.poll().ack()
    assert client.list_unacknowledged("bystander", "group").ranges == []


def test_failover_after_a_forgotten_deletion_skips_no_version(start_cluster):
    cluster = start_cluster(4)
    producer, consumer = cluster.connect("n0"), cluster.connect("n3")
    active = consumer.subscribe(["deleted", "bystander"])
    idle = consumer.subscribe("deleted")
    producer.put("deleted", b"old")
    assert active.poll().version == idle.poll().version == 1
    producer.delete_stream("deleted")
    evict_deletions(producer)
    for name in ("deleted", "deleted", "bystander"):
        producer.put(name, b"new")
    assert active.poll().name == "bystander"

    cluster.nodes[3].kill()
    with pytest.raises(rostrum.InvalidArgumentError, match="subscribe again"):
        idle.poll(60)
    producer.put("bystander", b"new")
    event = active.poll(60)
    assert (event.name, event.version) == ("bystander", 2)
    producer.close_stream("bystander")
    assert list(active) == []

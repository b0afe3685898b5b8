"""Obsolete copies do not revive the names of a deleted stream after `recover`."""

import time

import pytest

from restarts import RECOVERY_OPTIONS, start_nodes, stop_survivor


def test_deleted_names_stay_deleted(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    survivor, voter, holder = cluster.nodes
    producer, client = holder.connect(), survivor.connect()
    for index in range(4):
        producer.put(f"samples/old{index}", bytes(100_000))
    holder.terminate()
    client.delete_stream("samples")
    client.create_stream("samples", until_consumed=["training"])
    time.sleep(3)
    voter.kill()
    assert "Recovered" in cluster.run_cli("recover", "--accept-loss", "--timeout=80s").stdout
    assert list(client.list("samples/*")) == []
    voter.start()
    holder.start()
    time.sleep(4)
    names = [info.name for info in client.list("samples/*")]
    backlog = client.list_unacknowledged("samples/*", group="training").ranges
    assert not names and not backlog, (names, backlog)


@pytest.mark.xfail(
    reason="the object keeps the deletion tag of its allocation", raises=AssertionError, strict=True
)
def test_copy_reveals_a_name_whose_put_was_open_during_the_deletion(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.connect("n1")
    client.create_stream("field", durability="disk")
    with client.allocate("field/lost", 100_000, "u1"):
        client.delete_stream("field")
        client.create_stream("field", durability="disk")
        stop_survivor(cluster)
    survivor, *holders = cluster.nodes
    for node in holders:
        node.kill()
    start_nodes([survivor])
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    with survivor.connect().subscribe("field/*") as subscription:
        for node in holders:
            node.start()
        event = subscription.poll(5)
        assert event and (event.kind, event.name) == ("lost", "field/lost")


def test_copy_reveals_only_the_names_since_the_deletion(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.connect("n0")
    client.create_stream("field", durability="disk")
    client.put("field/deleted", b"state")
    client.delete_stream("field")
    client.create_stream("field", durability="disk")
    stop_survivor(cluster).put("field/lost", b"state")
    survivor, *holders = cluster.nodes
    for node in holders:
        node.kill()
    start_nodes([survivor])
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    client = survivor.connect()
    with client.subscribe("field/*") as subscription:
        for node in holders:
            node.start()
        event = subscription.poll(30)
        assert event and (event.kind, event.name) == ("lost", "field/lost")
    assert [info.name for info in client.list("field/*")] == ["field/lost"]

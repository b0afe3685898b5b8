"""P3 on real processes: ordered, gapless delivery, and groups."""

import collections
import sys
from pathlib import Path

import pytest

import rostrum
from harness import spawn_process

LARGE_SIZE = 300_000


def make_payload(name, version):
    """Return an inline payload for odd versions and a large one for even versions."""
    return f"{name}@{version}".encode().ljust(0 if version % 2 else LARGE_SIZE, b".")


def put_versions(client, names, versions):
    for version in versions:
        for name in names:
            assert client.put(name, make_payload(name, version)).version == version


def receive_events(subscription, count):
    events = [subscription.poll(60) for _ in range(count)]
    for event in events:
        assert event.kind == "data"
        assert event.object.data == make_payload(event.name, event.version)
    return events


def group_versions(events):
    versions = collections.defaultdict(list)
    for event in events:
        versions[event.name] += range(event.version, event.last_version + 1)
    return versions


def make_names(stream, count):
    return [f"{stream}/{index}" for index in range(count)]


@pytest.mark.parametrize("shared_memory", [True, False])
def test_delivers_every_version_in_order_and_ends(shared_cluster, shared_memory):
    stream = f"ordered{shared_memory}"
    names = make_names(stream, 8)
    producer = shared_cluster.connect("n0")
    put_versions(producer, names, range(1, 6))
    consumer = shared_cluster.connect("n1", shared_memory=shared_memory)
    with consumer.subscribe([f"{stream}/*"]) as subscription:
        put_versions(producer, names, range(6, 11))
        producer.close_stream(stream)
        events = receive_events(subscription, 80)
        assert list(subscription) == []
    assert group_versions(events) == {name: list(range(1, 11)) for name in names}


def test_reports_retired_versions_as_one_range(shared_cluster):
    client = shared_cluster.connect()
    client.create_stream("model", keep_last=1)
    put_versions(client, ["model"], range(1, 6))
    client.close_stream("model")

    def list_events(start):
        with client.subscribe(["model"], start=start) as subscription:
            return [(event.kind, event.version, event.last_version) for event in subscription]

    assert list_events("earliest") == [("retired", 1, 4), ("data", 5, 5)]
    assert list_events("latest") == [("data", 5, 5)]


def test_deleting_a_stream_ends_its_subscriptions(shared_cluster):
    client = shared_cluster.connect()
    with client.subscribe(["deleted/*"]) as subscription:
        put_versions(client, ["deleted/0"], [1])
        receive_events(subscription, 1)
        client.delete_stream("deleted")
        put_versions(client, ["deleted/0"], [1, 2])
        assert list(subscription) == []
    with client.subscribe(["deleted/*"]) as subscription:
        assert group_versions(receive_events(subscription, 2)) == {"deleted/0": [1, 2]}


def test_replica_is_placed_on_the_members_node(shared_cluster):
    producer = shared_cluster.connect("n0")
    with shared_cluster.connect("n2").subscribe(["hinted/*"], group="g"):
        for name in make_names("hinted", 8):
            info = producer.put(name, bytes(4_000_000))
            assert {replica.node for replica in info.replicas} == {"n0", "n2"}


def test_killed_members_unacknowledged_versions_go_to_another(shared_cluster):
    client = shared_cluster.connect("n0")
    put_versions(client, ["inherited/0"], range(1, 5))
    client.close_stream("inherited")
    program = """
import os, sys, rostrum
subscription = rostrum.connect(sys.argv[1], node="n1").subscribe(["inherited/*"], group="g")
events = [subscription.poll() for _ in range(3)]
events[1].ack()
os.kill(os.getpid(), 9)
"""
    command = [sys.executable, "-c", program, shared_cluster.space]
    assert spawn_process(command, cwd=Path(rostrum.__file__).parents[1]).wait(60) == -9
    with client.subscribe(["inherited/*"], group="g") as subscription:
        assert group_versions(subscription) == {"inherited/0": [1, 3, 4]}


@pytest.mark.parametrize("patterns", [[], ["*"], ["a*"], ["a/*/b"]])
def test_refuses_invalid_patterns(shared_cluster, patterns):
    with pytest.raises(rostrum.InvalidArgumentError, match="pattern"):
        shared_cluster.connect().subscribe(patterns)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("group", [None, "g"])
def test_continues_when_its_node_fails_while_leading_a_shard(start_cluster, fault, group):
    cluster = start_cluster(5, rack_count=5)
    victim = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    producer = next(node for node in cluster.nodes if node is not victim).connect()
    names = make_names("a", 12)
    with victim.connect().subscribe(["a/*"], group=group) as subscription:
        put_versions(producer, names, range(1, 5))
        events = receive_events(subscription, 20)
        getattr(victim, fault)()
        put_versions(producer, names, range(5, 9))
        producer.close_stream("a")
        events += receive_events(subscription, 76)
        assert list(subscription) == []
    assert group_versions(events) == {name: list(range(1, 9)) for name in names}

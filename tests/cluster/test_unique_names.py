"""Workloads with one name per object."""

import pytest

import rostrum
from backpressure import put_unless_full
from versions import put_names


def test_retired_names_do_not_fill_a_shard(start_cluster, tmp_path):
    cluster = start_cluster(3, shards=1, shard_memory="300kB")
    client = cluster.connect()
    client.create_stream("frame", min_age=0.001)
    names = [f"frame/step{index // 10}/rank{index % 10}" for index in range(3000)]
    put_names(client, names)

    def check_name(name):
        with pytest.raises(rostrum.RetiredError):
            client.get(name, version=1)
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put(name, b"x", sequence=7)
        assert client.put(name, b"x").version == 2

    check_name(names[1000])
    client.close_stream("frame")
    events = [(event.name, event.kind) for event in client.subscribe("frame/*")]
    assert sorted(events) == sorted((name, "retired") for name in names)
    cluster.run_cli("export", "frame", tmp_path / "archive")
    client.delete_stream("frame")
    cluster.run_cli("import", tmp_path / "archive")
    client.reopen_stream("frame")
    check_name(names[2000])


def test_put_waits_until_a_full_shard_has_room(start_cluster):
    client = start_cluster(3, shards=1, shard_memory="100kB").connect()
    with pytest.raises(rostrum.BackpressureError, match="memory budget"):
        for index in range(1000):
            put_unless_full(client, f"frame/{index}", b"x")
    future = client.put_async("frame/waiting", b"x")
    with pytest.raises(rostrum.BackpressureError):
        put_unless_full(client, "frame/refused", b"x")
    client.create_stream("frame")
    client.update_stream("frame", min_age=0.001, force=True)
    assert future.result().version == 1


def test_subscription_that_has_seen_more_names_than_fit_in_a_message_fails_over(start_cluster):
    cluster = start_cluster(4, shards=1, ram="256MB")
    producer = cluster.connect("n0")
    producer.create_stream("frame", min_age=0.001, tolerated_failures=0)
    name_count = 67_000
    with cluster.connect("n3").subscribe("frame/*") as subscription:
        put_names(producer, (f"frame/{index:01018}" for index in range(name_count)))
        for _ in range(name_count):
            assert subscription.poll(60)
        cluster.nodes[3].kill()
        producer.put("frame/last", b"x")
        assert subscription.poll(60).name == "frame/last"

"""A rollback ends the wait of a put that it removes, although a put that it keeps precedes it."""

import time

import pytest

import rostrum
from backpressure import put_unless_full


def test_rollback_in_a_full_shard(start_cluster):
    client = start_cluster(3, shards=1, shard_memory="1MiB").connect()
    client.create_stream("field")
    attributes = {"padding": "x" * 20_000}
    with pytest.raises(rostrum.BackpressureError):
        for step in range(10, 1000):
            put_unless_full(client, "field/fast", b"x", step=step, attrs=attributes, timeout=1)
    for step in (5, 6):
        client.put_async("field/slow", b"x", step=step, attrs=attributes)
    time.sleep(0.5)
    client.retire_after_step("field/*", 5, timeout=30)


@pytest.mark.parametrize("size", [1000, 100_000])
def test_kept_put_commits_and_removed_puts_do_not(start_cluster, size):
    cluster = start_cluster(3, shards=1, shard_memory="1MiB", failure_timeout="60s")
    client = cluster.connect("n0")
    client.create_stream("field")
    attributes = {"padding": "x" * 20_000}
    with pytest.raises(rostrum.BackpressureError):
        for step in range(10, 1000):
            put_unless_full(client, "field/fast", b"x", step=step, attrs=attributes, timeout=1)
    if size == 1000:  # All small puts are then sent before any reply.
        cluster.nodes[0].freeze()
    for step in (5, 6, 7, 4, 8):
        client.put_async("field/slow", bytes(size), step=step, attrs=attributes)
    cluster.nodes[0].resume()
    client.retire_after_step("field/*", 5, timeout=20)
    client.put("field/slow", b"repeat", step=6)
    client.flush()
    assert [client.get("field/slow", version=index).step for index in (1, 2, 3)] == [5, 4, 6]


@pytest.mark.parametrize(
    "size",
    [
        1,
        pytest.param(
            100_000,
            marks=pytest.mark.xfail(
                reason="only a small put is queued", raises=AssertionError, strict=False
            ),
        ),
    ],
)
@pytest.mark.tmpfs
def test_put_async_returns_behind_two_waiting_puts(start_cluster, size):
    client = start_cluster(3, shards=1, shard_memory="1MiB").connect()
    attributes = {"padding": "x" * 20_000}
    with pytest.raises(rostrum.BackpressureError):
        for _ in range(1000):
            put_unless_full(client, "field/fast", b"x", attrs=attributes, timeout=1)
    futures = [client.put_async("field/slow", b"x", attrs=attributes, timeout=4) for _ in range(2)]
    time.sleep(0.5)
    start_time = time.monotonic()
    futures.append(client.put_async("field/slow", b"x" * size, attrs=attributes, timeout=4))
    elapsed_time = time.monotonic() - start_time
    for future in futures:
        with pytest.raises(rostrum.BackpressureError):
            future.result()
    assert elapsed_time < 1


def test_deferred_puts_keep_their_order_and_their_bytes(start_cluster):
    client = start_cluster(3, shards=1, shard_memory="1MiB").connect()
    client.create_stream("field")
    attributes = {"padding": "x" * 20_000}
    with pytest.raises(rostrum.BackpressureError):
        for step in range(10, 1000):
            put_unless_full(client, "field/fast", b"x", step=step, attrs=attributes, timeout=1)
    buffer = bytearray(1)
    for index in range(20):
        buffer[0] = index
        client.put_async("field/slow", buffer, step=5 + index % 2, attrs=attributes)
        time.sleep(0.02)  # The node refuses the second put meanwhile.
    client.retire_after_step("field/*", 5, timeout=20)
    client.flush()
    contents = [client.get("field/slow", version=version).data[0] for version in range(1, 11)]
    assert contents == list(range(0, 20, 2))


def test_rollback_under_a_quota_after_a_failover(start_cluster):
    cluster = start_cluster(4)
    client = cluster.connect("n3")
    client.create_stream("field", max_bytes=10_000)
    for step in range(10, 20):
        client.put("field/fast", bytes(1000), step=step)
    for step in (5, 6):
        client.put_async("field/slow", bytes(1000), step=step)
    cluster.nodes[3].kill()
    client.list("field/*")
    client.retire_after_step("field/*", 5, timeout=30)


def test_attempts_behind_a_cut_link_commit_only_the_kept_puts(create_cluster, shape_network):
    cluster = create_cluster(4)
    network = shape_network(cluster)
    *cluster.nodes, client_host = cluster.nodes
    cluster.start()
    with network.enter_host(client_host):
        client = cluster.nodes[0].connect()
        client.create_stream("field", max_bytes=10_000)
        for step in range(10, 20):
            client.put("field/fast", bytes(1000), step=step)
        for step in (5, 6, 7, 4, 8):
            client.put_async("field/slow", bytes(1000), step=step)
        network.block_traffic([client_host], cluster.nodes[:1])
        network.block_traffic(cluster.nodes[:1], [client_host])
        client.list("field/*")  # Fails over. The first node continues its attempts.
        client.retire_after_step("field/*", 5, timeout=20)
        client.flush()
        assert [client.get("field/slow", version=index).step for index in (1, 2)] == [5, 4]
        with pytest.raises(rostrum.NotFoundError):
            client.get("field/slow", version=3, wait=True, timeout=2)

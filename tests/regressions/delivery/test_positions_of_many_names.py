"""Subscriptions without a group keep only a few bytes for each name that they have seen."""

from payloads import MIB, get_heap_bytes

NAME_COUNT = 40_000
PREFIX = "task/" + "x" * 400


def test_node_memory_hardly_grows_with_the_names(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0, shards=1, ram="256MB", failure_timeout="40s")
    client = cluster.connect()
    for index in range(NAME_COUNT):
        client.put_async(f"{PREFIX}{index}", b"")
    client.flush()
    initial_bytes = get_heap_bytes(cluster.nodes[0])
    subscriptions = [client.subscribe("task/*") for _ in range(3)]
    for subscription in subscriptions:
        assert len({subscription.poll(60).name for _ in range(NAME_COUNT)}) == NAME_COUNT
    assert get_heap_bytes(cluster.nodes[0]) - initial_bytes < 64 * MIB

"""A node whose scan reaches --max-copies does not wait for a lost shard."""

import contextlib

import rostrum
from payloads import KIB, check_payload, put_payload
from versions import list_voters


def test_other_shard_is_readable(start_cluster):
    cluster = start_cluster(15, shards=2, ram="16MB", failure_timeout="2s", max_copies=300)
    groups = list_voters(cluster.get_status())

    def count_votes(node):
        return sum(node.name in voters for voters in groups)

    dead_nodes = sorted(map(cluster.get_node, groups[1]), key=count_votes)[:3]
    holder, reader, *_ = sorted(set(cluster.nodes) - set(dead_nodes), key=count_votes)
    producer = holder.connect()
    producer.create_stream("data", durability="disk", tolerated_failures=0)
    producer.create_stream("progress", durability="disk", tolerated_failures=0, keep_last=1)
    infos = [put_payload(producer, f"data/{step}", step, 600 * KIB) for step in range(100)]
    for index in range(1000):
        producer.put(f"progress/{index % 16}", b"progress")
    for node in dead_nodes:
        node.kill()
    for node in dead_nodes:
        node.wait_for_state("dead")
    client = reader.connect()
    available_infos = []
    for info in infos:
        with contextlib.suppress(rostrum.LostError):
            available_infos.append(client.stat(info.name))
    assert available_infos

    holder.restart()
    for info in available_infos:
        check_payload(client, info, timeout=90)

"""Streams change while some nodes, or a whole shard, cannot learn of it but still have clients."""

import concurrent.futures
import itertools
import time

import pytest

from recording_client import check_result, generate_payload

pytestmark = pytest.mark.timeout(600)

_tags = itertools.count(1)


def start_small_put(client, name, method="bytes"):
    """Return the function that completes a put of 4,000 to 8,000 bytes."""
    tag = next(tag for tag in _tags if 4000 <= len(generate_payload(name, 1, tag)) <= 8000)
    return client.start_put(name, 1, method, tag=tag)


@pytest.mark.parametrize("fault", ["partition", "freeze"])
def test_quota_binds_a_node_that_missed_it(create_cluster, shape_network, start_run, fault):
    cluster = create_cluster(5, ram="32MB", failure_timeout="20s")
    network = shape_network(cluster) if fault == "partition" else None
    run = start_run(cluster.start())
    node = cluster.nodes[-1]
    producer = run.connect(node, timeout=4)
    check_result(run.client.create_stream("limited"))
    for _ in range(5):
        check_result(start_small_put(run.client, "limited/0")())

    run.inject_fault(fault, [node])
    if network:
        network.isolate_nodes([node])
    check_result(run.client.update_stream("limited", max_bytes=20_000))
    completions = [start_small_put(producer, f"limited/{index}", "async") for index in range(20)]
    if network:
        network.heal_partitions()
    run.end_faults()
    for complete_put in completions:
        complete_put()
    run.recover_space()
    run.finish_and_check()


def find_name_of_shard(run, stream, shard_id):
    """Put one version to new names until one of them is in the shard."""

    def get_memory_bytes():
        return run.cluster.get_status()["shards"][shard_id]["memory_bytes"]

    initial_bytes = get_memory_bytes()
    for index in range(200):
        check_result(start_small_put(run.client, f"{stream}/{index}")())
        if get_memory_bytes() > initial_bytes:
            return f"{stream}/{index}"
    raise AssertionError(f"none of 200 names of stream {stream!r} is in shard {shard_id}")


def test_streams_change_while_a_shard_is_cut_off(create_cluster, shape_network, start_run):
    cluster = create_cluster(9, ram="32MB", failure_timeout="2s")
    network = shape_network(cluster)
    run = start_run(cluster.start())
    status = cluster.get_status()
    controller_voters = set(status["controller"]["voters"])
    shard = min(status["shards"], key=lambda entry: len(controller_voters & {*entry["voters"]}))
    voters = sorted(shard["voters"], key=controller_voters.__contains__)
    minority = [cluster.get_node(name) for name in voters[: len(voters) // 2 + 1]]
    majority = [node for node in cluster.nodes if node not in minority]
    changes = {
        "updated": lambda client: client.update_stream("updated", until_consumed=["a", "b"]),
        "closed": lambda client: client.close_stream("closed"),
        "deleted": lambda client: client.delete_stream("deleted"),
    }
    names, clients = {}, {}
    for stream in changes:
        check_result(run.client.create_stream(stream, until_consumed=["a"]))
        names[stream] = find_name_of_shard(run, stream, shard["id"])
        for node in (majority[0], minority[0]):
            with network.enter_host(node):
                clients[stream, node] = run.connect(node, timeout=5)

    def change_and_use_stream(stream):
        changes[stream](clients[stream, majority[0]])
        clients[stream, minority[0]].ack(names[stream], 1, "a")
        start_small_put(clients[stream, minority[0]], names[stream])()

    run.inject_fault("partition", minority)
    network.block_traffic(minority, majority)
    network.block_traffic(majority, minority)
    time.sleep(4)  # The majority declares the others dead.
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(change_and_use_stream, changes))
    network.heal_partitions()
    run.recover_space()
    for stream, change_stream in changes.items():
        for version in (1, 2):
            run.client.get(names[stream], version=version)
        check_result(change_stream(run.client))
    run.finish_and_check()

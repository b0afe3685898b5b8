"""Links drop packets while clients on both sides continue. These tests need network namespaces."""

import threading

import pytest

from recording_client import check_result


@pytest.mark.parametrize("direction", ["both", "outbound", "inbound"])
def test_rack_of_a_leader_is_partitioned(create_cluster, shape_network, start_run, direction):
    cluster = create_cluster(6, rack_count=3, ram="32MB", shards=1, failure_timeout="2s")
    network = shape_network(cluster)
    run = start_run(cluster.start(), call_timeout=3)
    leader = run.find_leader()
    minority = [node for node in cluster.nodes if node.rack == leader.rack]
    majority = [node for node in cluster.nodes if node not in minority]
    run.start_workers([*minority, majority[0]])
    majority_client = run.connect(majority[0])
    # The router, on which this thread runs, still reaches every node.
    minority_client = run.connect(leader)
    assert minority_client.put("single", step=1)["version"] == 1

    run.inject_fault("partition", minority)
    if direction != "inbound":
        network.block_traffic(minority, majority)
    if direction != "outbound":
        network.block_traffic(majority, minority)
    assert majority_client.put("single", step=2)["version"] == 2
    check_result(majority_client.get("single", version=1))
    # The former leader has a replica of version 1, and must not return it as the latest.
    for step, minority_client.timeout in enumerate([0.3, 2], start=3):
        assert minority_client.get("single").get("version") != 1
        minority_client.put("single", step)

    network.heal_partitions()
    run.recover_space()
    run.wait_for_progress()
    run.finish_and_check()


def test_two_racks_reach_each_other_only_through_a_third(create_cluster, shape_network, start_run):
    cluster = create_cluster(6, rack_count=3, ram="32MB", failure_timeout="2s")
    network = shape_network(cluster)
    run = start_run(cluster.start(), call_timeout=3)
    run.start_workers(cluster.nodes[:3])
    first, second = cluster.nodes[1::3], cluster.nodes[2::3]
    run.inject_fault("partition", first)
    network.block_traffic(first, second)
    network.block_traffic(second, first)
    for index in range(16):
        check_result(run.client.put(f"bridge/{index}", step=1))
        run.wait_for_progress(call_count=1 if index % 8 == 0 else 0)
    network.heal_partitions()
    run.recover_space()
    run.wait_for_progress()
    run.finish_and_check()


def test_deposed_leader_resumes_behind_a_partition(create_cluster, shape_network, start_run):
    """Its queued reads run before it can learn of its successor or of its lost quorum."""
    cluster = create_cluster(3, rack_count=3, shards=1)
    network = shape_network(cluster)
    run = start_run(cluster.start())
    for step in (1, 3, 5):
        leader = run.find_leader()
        writer = run.connect(next(node for node in cluster.nodes if node != leader))
        with network.enter_host(leader):
            reader = run.connect(leader)
        check_result(reader.put("single", step))
        run.inject_fault("freeze", [leader])
        network.isolate_nodes([leader])
        check_result(writer.put("single", step + 1))
        threading.Timer(0.02, leader.resume).start()
        reader.timeout = 0.3
        assert reader.stat("single").get("step") != step
        network.heal_partitions()
        run.recover_space()
    run.finish_and_check()

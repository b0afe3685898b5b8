"""Nodes and racks fail under load, within and beyond the protection level."""

import pytest

from recording_client import check_result


def list_rack_nodes(cluster, *racks):
    return [node for node in cluster.nodes if node.rack in racks]


def count_losses(records, stream):
    losses = (record for record in records if record.result == "lost")
    return sum(loss.name.startswith(stream) and loss.details.get("is_audit", 0) for loss in losses)


def test_leaders_restart_with_kept_empty_and_rolled_back_disks(start_cluster, start_run):
    cluster = start_cluster(6, rack_count=3, ram="32MB")
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    for shard_index, kind in enumerate(["kill", "wipe", "roll_back", "terminate"]):
        leaders = [run.find_leader(shard_index)]
        run.snapshot_disks(leaders if kind == "roll_back" else [])
        run.wait_for_progress()
        run.inject_fault(kind, leaders)
        run.wait_for_progress()
        run.recover_space()
    run.finish_and_check()


@pytest.mark.parametrize("kind", ["freeze", "wipe"])
def test_a_second_rack_fails_after_the_repair_of_the_first(start_cluster, start_run, kind):
    cluster = start_cluster(10, rack_count=5, ram="32MB")
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    for rack in ("r0", "r1"):
        run.inject_fault(kind, list_rack_nodes(cluster, rack))
        run.wait_for_progress()
        run.wait_for_repair()
    run.recover_space()
    run.finish_and_check()


def test_two_tolerated_failures_survive_two_simultaneous_stale_disks(start_cluster, start_run):
    cluster = start_cluster(5, rack_count=5, ram="32MB", tolerated_failures=2)
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    run.snapshot_disks(cluster.nodes[:2])
    for kind, nodes in [("roll_back", cluster.nodes[:2]), ("wipe", cluster.nodes[2:4])]:
        run.wait_for_progress()
        run.inject_fault(kind, nodes)
        run.wait_for_progress()
        run.recover_space()
    run.finish_and_check()


def test_zero_tolerated_failures_lose_only_the_failed_nodes_versions(start_cluster, start_run):
    cluster = start_cluster(4, ram="32MB", tolerated_failures=0, failure_timeout="2s")
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    run.wait_for_progress(call_count=30)
    run.inject_fault("wipe", [cluster.get_node("n1")])
    run.wait_for_progress()
    run.recover_space(allow_loss=True)
    records = run.finish_and_check()

    holders = {
        (put.name, put.version): put.details["nodes"]
        for put in records
        if "method" in put.details and put.result == "ok"
    }
    lost = {(get.name, get.details.get("version")) for get in records if get.result == "lost"}
    assert {tuple(holders[key]) for key in lost & holders.keys()} == {("n1",)}


@pytest.mark.parametrize("kind", ["freeze", "wipe"])
def test_p5_both_holders_fail(start_cluster, start_run, kind):
    cluster = start_cluster(7, ram="32MB", failure_timeout="2s")
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    put = run.client.put("single", step=1)
    run.inject_fault(kind, list(map(cluster.get_node, put["details"]["nodes"])))
    check_result(run.client.get("single"), "lost")
    run.wait_for_progress()
    run.recover_space(allow_loss=kind == "wipe")
    check_result(run.client.get("single"), "lost" if kind == "wipe" else "ok")
    assert run.client.put("single", step=2)["version"] == 2
    run.finish_and_check()


@pytest.mark.parametrize("stale_disk", ["wipe", "roll_back"])
def test_every_node_crashes_and_one_returns_with_a_stale_disk(start_cluster, start_run, stale_disk):
    cluster = start_cluster(5, rack_count=5, failure_timeout="2s")
    run = start_run(cluster)
    run.start_workers(cluster.nodes[:3])
    leader = run.find_leader()
    run.snapshot_disks([leader])
    run.wait_for_progress(call_count=30)
    run.inject_fault("kill", cluster.nodes)
    run.inject_fault(stale_disk, [leader])
    run.recover_space(allow_loss=True)
    run.wait_for_progress()
    records = run.finish_and_check(allow_unavailable=True)
    assert count_losses(records, "archive") > 0
    assert count_losses(records, "checkpoint") == 0

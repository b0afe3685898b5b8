"""Repair, loss and the directory's memory budget, on real nodes."""

import json
import random

import pytest

import rostrum
from backpressure import put_unless_full
from harness import format_options, run_cli
from restarts import crash_and_resume_space

FAILURE_TIMEOUT = "2s"
SIZES = [0, 100, 60_000, 700_000]


def put_objects(client, count, stream="data"):
    """Return the payload of each name."""
    payloads = {
        f"{stream}/{index}": random.Random(index).randbytes(SIZES[index % len(SIZES)])
        for index in range(count)
    }
    for name, payload in payloads.items():
        client.put(name, payload)
    return payloads


def check_objects(client, payloads, domain_count):
    for name, payload in payloads.items():
        assert bytes(client.get(name).data) == payload
        domains = {replica.rack or replica.node for replica in client.stat(name).replicas}
        assert len(domains) >= domain_count


def wait_for_repair(cluster, dead_nodes=()):
    for node in dead_nodes:
        node.wait_for_state("dead")
    status = cluster.wait_for_status(
        lambda status: (
            all(shard["leader"] for shard in status["shards"])
            and status["versions"]["under_protected"] == 0
            and status["versions"]["lost"] == 0
        ),
        description="every version to be protected",
    )
    dead_names = {node.name for node in dead_nodes}
    cluster.wait_for_status(
        lambda status: all(
            group["leader"] and dead_names.isdisjoint(group["voters"])
            for group in [status["controller"], *status["shards"]]
        ),
        description="the dead voters to be replaced",
    )
    return status


def test_versions_survive_consecutive_rack_failures(start_cluster):
    cluster = start_cluster(10, rack_count=5, failure_timeout=FAILURE_TIMEOUT)
    payloads = put_objects(cluster.connect("n0"), 80)
    for rack in ("r0", "r1"):
        nodes = [node for node in cluster.nodes if node.rack == rack]
        for node in nodes:
            node.freeze()
        wait_for_repair(cluster, nodes)
    client = cluster.connect("n2")
    check_objects(client, payloads, domain_count=2)
    holders = {replica.node for name in payloads for replica in client.stat(name).replicas}
    assert holders == {"n2", "n3", "n4", "n7", "n8", "n9"}


def test_repair_continues_through_a_second_failure(start_cluster):
    cluster = start_cluster(7, tolerated_failures=2, failure_timeout=FAILURE_TIMEOUT)
    payloads = put_objects(cluster.connect("n0"), 120)
    cluster.nodes[0].kill()
    cluster.nodes[0].wait_for_state("dead")
    status = cluster.wait_for_status(lambda status: status["shards"][0]["leader"])
    leader = cluster.get_node(status["shards"][0]["leader"])
    leader.kill()
    wait_for_repair(cluster, [cluster.nodes[0], leader])
    check_objects(cluster.connect(), payloads, domain_count=3)


def test_puts_and_repair_use_both_racks_of_a_space_with_smaller_domains(start_cluster):
    cluster = start_cluster(6, rack_count=2, failure_domain="node", failure_timeout="8s")
    client = cluster.connect("n0")
    payloads = put_objects(client, 100)

    def count_versions_in_one_rack():
        return sum(len({r.rack for r in client.stat(name).replicas}) == 1 for name in payloads)

    # A put or a repair may use the same rack while the other one does not answer.
    assert count_versions_in_one_rack() <= 5
    cluster.run_cli("drain", "n1")
    assert count_versions_in_one_rack() <= 5


def test_changed_protection_applies_to_existing_versions(start_cluster):
    cluster = start_cluster(4, failure_timeout=FAILURE_TIMEOUT)
    client = cluster.connect("n0")
    client.create_stream("data", tolerated_failures=0)
    payloads = put_objects(client, 20)
    client.update_stream("data", tolerated_failures=1, durability="disk")
    wait_for_repair(cluster)
    crash_and_resume_space(cluster)
    # Reads must work at once, but `stat` lists a replica only after its holder has offered it.
    check_objects(cluster.connect(), payloads, domain_count=0)
    wait_for_repair(cluster)
    check_objects(cluster.connect(), payloads, domain_count=2)


def test_lost_version_is_reported_and_restored_by_its_holder(start_cluster):
    cluster = start_cluster(5, failure_timeout=FAILURE_TIMEOUT)
    client = cluster.connect("n0")
    client.create_stream("data", tolerated_failures=0, until_consumed=["analysis", "archive"])
    (holder,) = cluster.get_holders(cluster.connect("n4").put("data/0", b"first"))
    client.put("data/0", b"second")
    holder.freeze()
    with pytest.raises(rostrum.LostError):
        client.get("data/0", version=1)
    assert cluster.get_status("n0")["versions"]["lost"] == 1
    with client.subscribe(["data/*"], group="analysis") as subscription:
        events = [subscription.poll(60), subscription.poll(60)]
        assert [(event.kind, event.version) for event in events] == [("lost", 1), ("data", 2)]
        events[0].ack()
    client.ack("data/0", 1, group="archive")
    holder.resume()
    wait_for_repair(cluster)
    assert bytes(client.get("data/0", version=1).data) == b"first"


def test_full_shard_answers_with_backpressure_until_versions_retire(start_cluster):
    cluster = start_cluster(3, shards=1, shard_memory="100kB")
    client = cluster.connect()
    with pytest.raises(rostrum.BackpressureError, match="memory budget"):
        for _ in range(1000):
            put_unless_full(client, "data/0", b"x")
    assert bytes(client.get("data/0", version=1).data) == b"x"
    client.retire("data/0", 1)
    client.put("data/0", b"x")


def test_bench_repair_restores_and_verifies_the_retained_versions(disk_directory):
    space = {"nodes": 8, "racks": 4, "link_rate": "50MB", "data_dir": disk_directory}
    ranks = {"simulation_ranks": 3, "analysis_ranks": 2, "training_ranks": 1}
    options = format_options(retained=5, period="500ms", json=True, **space, **ranks)
    result = run_cli("bench", "repair", *options, check=False)
    if "create a network namespace" in result.stderr:
        pytest.skip(result.stderr)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["repaired_bytes"] > 0


def test_bench_metadata_reads_back_its_versions(disk_directory):
    options = format_options(versions=3000, names=300, round_time="100ms", data_dir=disk_directory)
    report = json.loads(run_cli("bench", "metadata", "--json", *options).stdout)
    assert report["live_version_count"] == 3000
    assert report["full_get_seconds"]["count"] > 0

"""Losses and stalls for lack of capacity; see journal/capacity-limits-that-remain.md."""

import contextlib
import itertools
import pathlib
import subprocess

import pytest

import rostrum
from backpressure import put_unless_full
from payloads import MIB, check_payload, put_payload, put_until_backpressure
from restarts import resume_space


def test_full_space_is_protected_again_after_a_failure(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="16MiB", failure_timeout="2s")
    put_until_backpressure(cluster.connect("n0"), "data/0", MIB, timeout=3)
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    cluster.wait_for_status(lambda status: status["versions"]["under_protected"] == 0)


@pytest.mark.xfail(reason="SIGKILL discards what is only in RAM", strict=True)
def test_interrupted_flush_loses_nothing(create_cluster, fault_library):
    cluster = create_cluster(3)
    for node in cluster.nodes:
        node.preload_fault_library(fault_library)
    info = put_payload(cluster.start().connect(), "data/0", 0, MIB)
    for node in cluster.nodes:
        node.fault_file.write_text("hang")
        node.process.terminate()
    cluster.wait_until(lambda: all("syncing replicas" in node.read_log() for node in cluster.nodes))
    for node in cluster.nodes:
        node.kill()
        node.fault_file.write_text("")
    resume_space(cluster)
    check_payload(cluster.connect(timeout=3), info)


# Not strict: the node inherits the oom_score_adj of the test process.
@pytest.mark.xfail(reason="only a process that connects raises its score", strict=False)
def test_oom_killer_prefers_a_small_rank_to_the_node(start_cluster):
    node = start_cluster(3).nodes[0]
    command = "echo 0 > /proc/self/oom_score_adj; cat /proc/self/oom_score"
    rank_score = int(subprocess.check_output(["sh", "-c", command]))
    assert rank_score > int(pathlib.Path(f"/proc/{node.pid}/oom_score").read_text())


@pytest.mark.xfail(reason="the slow rank is unknown while the quota fills", strict=True)
@pytest.mark.parametrize(
    ("has_run", "keep_steps", "slow_size"),
    [(False, None, MIB), (True, 6, MIB), (True, 1, 4 * MIB)],
    ids=["without_a_run", "small_quota", "larger_objects"],
)
def test_slow_ranks_catch_up_under_a_quota(start_cluster, has_run, keep_steps, slow_size):
    client = start_cluster(3).connect()
    retention = {"keep_steps": keep_steps} if keep_steps else {"until_consumed": ["analysis"]}
    client.create_stream("field", max_bytes=22 * MIB, **retention)
    options = {"timeout": 2} | ({"run": client.begin_run("field", 3).id} if has_run else {})
    with contextlib.suppress(rostrum.BackpressureError):
        for step in itertools.count():
            put_unless_full(client, "field/0", bytes(MIB), step=step, **options)
    for step, rank in itertools.product(range((keep_steps or 0) + 1), [1, 2]):
        client.put(f"field/{rank}", bytes(slow_size), step=step, **options)


# Not strict: the placement of the repairs decides.
@pytest.mark.xfail(reason="repair does not know the size of a first output", strict=False)
def test_repair_leaves_capacity_for_a_first_output(start_cluster):
    cluster = start_cluster(4, ram="16MiB", disk="32MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    put_until_backpressure(client, "data/0", MIB // 8, timeout=3)
    cluster.nodes[3].kill()
    cluster.nodes[3].wait_for_state("dead")
    put_until_backpressure(client, "data/0", MIB // 8, timeout=3)  # Repair fills the other nodes.
    put_payload(client, "model", 0, 9 * MIB // 2, timeout=3)


def test_durable_output_fits_beside_inputs_beyond_the_ram(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="35MiB")
    client = cluster.connect()
    client.create_stream("output", durability="disk")
    put_until_backpressure(client, "data/0", 17 * MIB, timeout=5)
    put_payload(client, "output/0", 0, 2 * MIB)

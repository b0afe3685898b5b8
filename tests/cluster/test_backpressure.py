"""A full space refuses puts, keeps what it has acknowledged, and drains by itself (P4)."""

import concurrent.futures
import threading

import pytest

import rostrum
from backpressure import put_unless_full
from payloads import (
    KIB,
    MIB,
    check_payload,
    put_payload,
    put_payload_unless_full,
    put_until_backpressure,
)

SMALL_NODE = {"ram": "16MiB", "disk": "32MiB"}


@pytest.mark.parametrize("size", [48 * KIB, 2 * MIB])
def test_full_space_refuses_puts_and_keeps_every_version(start_cluster, size):
    cluster = start_cluster(4, ram="16MiB", disk="74MiB")  # Each node's limit is 46 MiB.
    client = cluster.connect("n0")
    client.create_stream("snapshot", until_consumed=["analysis"])
    infos, error = put_until_backpressure(client, "snapshot/0", size)

    assert 'stream "snapshot" holds' in str(error)
    assert f'group "analysis" has not acknowledged {len(infos)}' in str(error)
    usable_bytes = cluster.get_usage()["usable_capacity_bytes"]
    assert usable_bytes == pytest.approx(5 / 6 * 2 / 3 * 4 * 74 * MIB / 2, rel=0.001)
    assert 0.82 * usable_bytes < size * len(infos) <= usable_bytes + 2 * size
    for node in cluster.get_status()["nodes"]:
        assert node["disk_used_bytes"] <= 74 * MIB

    consumer = cluster.connect("n1")
    for info in infos:
        check_payload(consumer, info, copy=False)
    for info in infos[: len(infos) // 2]:
        consumer.ack(info.name, info.version, group="analysis")
    assert put_payload(client, "snapshot/0", 0, size).version == len(infos) + 1


@pytest.mark.parametrize("name", ["snapshot/0", "snapshot/{}"])
def test_full_pipeline_drains_once_training_resumes(start_cluster, name):
    cluster = start_cluster(3, **SMALL_NODE)
    simulation, analysis, training = (node.connect() for node in cluster.nodes)
    simulation.create_stream("snapshot", until_consumed=["analysis"])
    simulation.create_stream("reduced", until_consumed=["training"])
    snapshots, _ = put_until_backpressure(simulation, name, 2 * MIB)
    simulation.close_stream("snapshot")
    was_analysis_refused = threading.Event()

    # The output is larger than the input, so analysis fills what the simulation had to leave.
    def run_analysis():
        with analysis.subscribe(["snapshot/*"], group="analysis", copy=False) as subscription:
            for event in subscription:
                try:
                    put_payload_unless_full(analysis, "reduced/0", event.object.step, 3 * MIB)
                except rostrum.BackpressureError:
                    was_analysis_refused.set()
                    put_payload(analysis, "reduced/0", event.object.step, 3 * MIB)
                event.ack()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        analysis_run = executor.submit(run_analysis)
        assert was_analysis_refused.wait(60)
        steps = []
        for version in range(1, len(snapshots) + 1):
            reduced = training.get("reduced/0", version=version, wait=True)
            check_payload(training, reduced)
            training.ack("reduced/0", version, group="training")
            steps.append(reduced.step)
        analysis_run.result()
    assert sorted(steps) == [info.step for info in snapshots]


def test_lagging_rank_can_put_the_step_that_its_consumer_needs(start_cluster):
    cluster = start_cluster(3, **SMALL_NODE)
    fast_rank, slow_rank, consumer = (node.connect() for node in cluster.nodes)
    consumer.create_stream("snapshot", until_consumed=["analysis"])
    fast_infos, _ = put_until_backpressure(fast_rank, "snapshot/fast", MIB)

    slow_info = put_payload(slow_rank, "snapshot/slow", 1, MIB)
    with pytest.raises(rostrum.BackpressureError):
        put_payload_unless_full(slow_rank, "snapshot/slow", 2, MIB)
    for info in (fast_infos[0], slow_info):
        consumer.ack(info.name, info.version, group="analysis")
    check_payload(consumer, put_payload(slow_rank, "snapshot/slow", 2, MIB))


@pytest.mark.parametrize("until_consumed", [[], ["analysis"]])
def test_full_space_is_repaired_once_its_capacity_is_back(start_cluster, until_consumed):
    cluster = start_cluster(3, 3, ram="16MB", disk="20MB")
    client = cluster.connect("n0")
    for stream in ("a", "b", "c"):
        client.create_stream(stream, until_consumed=until_consumed)
        put_until_backpressure(client, stream + "/{}", 200_000)
    cluster.nodes[1].restart("empty")
    cluster.wait_for_status(lambda status: status["versions"]["under_protected"] == 0, timeout=30)


def test_full_space_is_repaired_after_it_resumes_with_an_empty_disk(start_cluster):
    cluster = start_cluster(3, 3, ram="16MB", disk="20MB")
    client = cluster.connect("n0")
    for stream in ("a", "b", "c"):
        put_until_backpressure(client, stream + "/0", 200_000)
    cluster.run_cli("down")
    for node, disk in zip(cluster.nodes, ["kept", "empty", "kept"], strict=True):
        assert node.wait_for_exit() == 0
        node.restart(disk, wait=False)
    cluster.wait_until_ready()
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1, timeout=30)


def test_repair_that_cannot_finish_leaves_capacity_for_the_next_stage(start_cluster):
    cluster = start_cluster(4, failure_timeout="2s", **SMALL_NODE)
    client = cluster.connect("n0")
    client.put("model", b"x")
    put_until_backpressure(client, "snapshot/0", MIB)
    cluster.nodes[3].kill()
    cluster.nodes[3].wait_for_state("dead")
    assert put_until_backpressure(client, "snapshot/0", MIB)[0] == []
    check_payload(client, put_payload(client, "reduced/0", 1, MIB))


@pytest.mark.tmpfs
@pytest.mark.parametrize(
    ("space_options", "stream_options", "size"),
    [
        (SMALL_NODE, {}, MIB),
        (SMALL_NODE, {}, 48 * KIB),
        ({"max_copies": 64}, {}, 10),
        ({"shards": 1, "shard_memory": "128KiB"}, {}, 10),
        ({}, {"max_bytes": 10 * MIB}, MIB),
    ],
    ids=["large_objects", "small_objects", "copy_limit", "shard_memory", "quota"],
)
def test_first_attempt_commits_or_gets_backpressure(
    start_cluster, space_options, stream_options, size
):
    """These puts have no `sequence` and are not repeated, unlike those of put_unless_full."""
    client = start_cluster(3, **space_options).connect("n0")
    client.create_stream("snapshot", **stream_options)
    infos, refusal_count = [], 0
    while refusal_count < 4:
        try:
            infos.append(put_payload(client, "snapshot/0", len(infos), size, timeout=3))
        except rostrum.BackpressureError:
            refusal_count += 1
    assert client.stat("snapshot/0").version == len(infos)  # No refused put has committed.


def test_quota_limits_one_stream_across_shards_and_nodes(start_cluster):
    cluster = start_cluster(3)
    first, second = cluster.connect("n0"), cluster.connect("n1")
    first.create_stream("limited", max_bytes=10 * MIB)
    infos, error = put_until_backpressure(first, "limited/{}", MIB)
    assert len(infos) == 10
    assert f"max_bytes {10 * MIB}" in str(error)
    with pytest.raises(rostrum.BackpressureError):
        put_unless_full(second, "limited/other", b"x", timeout=1)
    with pytest.raises(rostrum.InvalidArgumentError, match="max_bytes"):
        put_payload(second, "limited/other", 1, 11 * MIB)
    second.put("unlimited", b"x")

    first.retire(infos[0].name, 1)
    put_payload(second, "limited/other", 1, MIB)
    cluster.run_cli("stream", "update", "limited", "--max-bytes=11MiB")
    put_payload(second, "limited/other", 2, MIB)
    second.update_stream("limited", max_bytes=None)
    put_payload(second, "limited/other", 3, 20 * MIB)

"""Whichever resource a stream exhausts, `status` names it and the next stage drains it (I19)."""

import os
import shutil

import pytest

import rostrum
from mounts import exhaust_inodes, shrink_filesystems, start_on_ext4
from payloads import KIB, MIB, check_payload, put_payload, put_until_backpressure
from restarts import resume_space
from versions import wait_for_problem


def fill_space(cluster, size, durability="memory"):
    client = cluster.connect("n0", timeout=20)
    client.create_stream("input", until_consumed=["analysis"], durability=durability)
    infos, _ = put_until_backpressure(client, "input/0", size)
    return client, infos


def run_next_stage(client, infos, durability="memory"):
    """Put an output of the same size before each acknowledgement."""
    client.create_stream("output", keep_last=1, durability=durability)
    for info in infos:
        check_payload(client, info)
        put_payload(client, "output/0", info.step, info.size)
        client.ack(info.name, info.version, group="analysis")
    with pytest.raises(rostrum.RetiredError):
        check_payload(client, infos[-1])


def grow_log_by_a_segment(client):
    client.create_stream("notes", keep_last=1)
    for _ in range(100):
        client.put("notes/0", b"", attrs={"text": 60_000 * "x"})


@pytest.mark.parametrize("input_durability", ["memory", "disk"])
@pytest.mark.parametrize("size", [60 * KIB, MIB])
def test_durable_output_drains_a_full_space(start_cluster, size, input_durability):
    cluster = start_cluster(3, ram="16MiB", disk="16MiB")
    client, infos = fill_space(cluster, size, input_durability)
    problems = cluster.get_status()["problems"]
    run_next_stage(client, infos, "disk")
    assert any('stream "input"' in problem and "--disk" in problem for problem in problems)
    cluster.wait_for_status(lambda status: status["problems"] == [], timeout=20)


def test_space_at_its_copy_limit_drains(start_cluster):
    cluster = start_cluster(3, max_copies=320)
    client, infos = fill_space(cluster, 10)
    problems = cluster.get_status()["problems"]
    assert len(infos) > 200
    run_next_stage(client, infos)
    assert any("--max-copies" in problem for problem in problems)


def test_shard_at_its_memory_budget_drains(start_cluster):
    cluster = start_cluster(3, shards=1, shard_memory="128KiB")
    client, infos = fill_space(cluster, 10)
    wait_for_problem(cluster, "raise shard_memory")
    run_next_stage(client, infos)


def test_spill_leaves_inodes_for_the_logs_and_the_next_stage(create_cluster):
    cluster = create_cluster(3, ram="16MiB")
    with start_on_ext4(cluster, "256M", "-T", "largefile"):
        client, infos = fill_space(cluster, 300 * KIB)
        wait_for_problem(cluster, "the free inodes of --data-dir")
        run_next_stage(client, infos, "disk")


@pytest.mark.parametrize("is_reported", [True, False])
@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_space_at_its_disk_quota_drains(create_cluster, quota_library, is_reported, durability):
    cluster = create_cluster(3, ram="16MiB", shards=1)
    for node in cluster.nodes:
        node.command_prefix = [
            "env",
            f"LD_PRELOAD={quota_library}",
            f"REPORT_QUOTA={is_reported:d}",
        ]
    with start_on_ext4(cluster, "96M"):
        client, infos = fill_space(cluster, 300 * KIB)
        problems = cluster.get_status()["problems"]
        grow_log_by_a_segment(client)
        run_next_stage(client, infos, durability)
        cause = "quota of --data-dir" if is_reported else "is full"
        assert any(cause in problem for problem in problems)


def test_logs_use_their_reserve_after_another_program_takes_every_inode(create_cluster):
    cluster = create_cluster(3, ram="16MiB", disk="32MiB", shards=1)
    with start_on_ext4(cluster, "256M", "-T", "largefile"):
        client, infos = fill_space(cluster, MIB)
        for node in cluster.nodes:
            exhaust_inodes(node.data_directory)
        grow_log_by_a_segment(client)
        run_next_stage(client, infos)


@pytest.mark.parametrize("size", [200 * KIB, 2 * MIB])
def test_spill_leaves_the_log_reserve_after_another_program_takes_disk_space(create_cluster, size):
    cluster = create_cluster(3, ram="16MiB", disk="64MiB", shards=1)
    with start_on_ext4(cluster, "256M"):
        client = cluster.connect("n0", timeout=20)
        client.create_stream("input", until_consumed=["analysis"])
        # Spill has just read the free space when the other program takes it.
        infos = [put_payload(client, "input/1", step, size) for step in range(24 * MIB // size)]
        for node in cluster.nodes:
            with (node.data_directory / "other").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(file.name).free - 36 * MIB)
        infos += put_until_backpressure(client, "input/0", size)[0]
        # The log reserve is 28 MiB, of which its files take 4 MiB.
        free_bytes = [shutil.disk_usage(node.data_directory).free for node in cluster.nodes]
        assert min(free_bytes) > 12 * MIB
        grow_log_by_a_segment(client)
        run_next_stage(client, infos)


@pytest.mark.parametrize("ram", ["128MiB", "40MiB"])
def test_flush_saves_every_version_on_disks_too_small_for_every_replica(create_cluster, ram):
    cluster = create_cluster(3, ram=ram)
    with start_on_ext4(cluster, "128M", "-O", "^has_journal", "-N", "256"):
        client = cluster.connect("n0")
        producers = [node.connect() for node in cluster.nodes]
        infos = [
            put_payload(producers[step % 4 % 3], f"data/{step}", step, MIB) for step in range(60)
        ]
        shrink_filesystems(cluster, 90 * MIB)  # Each then has space for 27 of the 120 replicas.
        wait_for_problem(cluster, "cannot flush all its replicas")
        for node in cluster.nodes:
            node.process.terminate()
        assert all(node.wait_for_exit() > 0 for node in cluster.nodes)

        resume_space(cluster)
        for info in infos:
            check_payload(client, info)

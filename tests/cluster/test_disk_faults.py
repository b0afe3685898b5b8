"""A full, failing or corrupt disk degrades one node and loses nothing."""

import concurrent.futures
import os
import tempfile
from pathlib import Path

import pytest

import rostrum
from disk_faults import list_spill_files
from harness import run_program
from payloads import KIB, MIB, check_payload, put_payload, put_until_backpressure, sum_node_field


def flip_bits(path):
    with path.open("r+b") as file:
        contents = bytearray(file.read())
        contents[5000::16384] = bytes(byte ^ 1 for byte in contents[5000::16384])
        file.seek(0)
        file.write(contents)


def truncate_file(path):
    os.truncate(path, path.stat().st_size // 2 + 1)


def put_backlog(client, size, total_size=48 * MIB):
    return [put_payload(client, "snapshot/0", step, size) for step in range(total_size // size)]


@pytest.mark.parametrize("damage", [flip_bits, truncate_file, Path.unlink])
@pytest.mark.parametrize("size", [64 * KIB, MIB])
def test_damaged_spill_files_are_read_from_another_replica(start_cluster, damage, size):
    cluster = start_cluster(3, ram="16MiB")
    client = cluster.connect("n0")
    infos = put_backlog(client, size)
    for path in list_spill_files(cluster.nodes[0], "*"):
        damage(path)

    for info in infos:
        check_payload(client, info)
    cluster.wait_until(lambda: "bad copy" in cluster.nodes[0].read_log())
    expected_counts = {"live": len(infos), "under_protected": 0, "lost": 0}
    cluster.wait_for_status(lambda status: expected_counts.items() <= status["versions"].items())


def test_version_whose_replicas_are_all_corrupt_is_lost(start_cluster):
    cluster = start_cluster(3, ram="16MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    info = put_payload(client, "snapshot/0", 1, 20 * MIB)
    for node in cluster.get_holders(info):
        flip_bits(*list_spill_files(node, "*"))
    with pytest.raises(rostrum.LostError):
        client.get(info.name)


def test_failing_spill_writes_degrade_one_node_until_they_succeed(start_cluster):
    cluster = start_cluster(3, ram="16MiB")
    node = cluster.nodes[0]
    client = node.connect()
    (spill_directory,) = node.data_directory.rglob("spill")
    spill_directory.rmdir()
    infos = put_backlog(client, MIB)
    assert "No such file or directory" in node.get_usage()["disk_error"]

    spill_directory.mkdir()
    cluster.wait_until(lambda: not node.get_usage()["disk_error"])
    infos += put_backlog(client, MIB)
    assert node.get_usage()["disk_used_bytes"] > 0
    for info in infos:
        check_payload(client, info)


def test_filesystem_filled_from_outside_gives_backpressure_until_it_has_space(
    create_cluster, make_tmpfs_prefix
):
    cluster = create_cluster(3, ram="16MiB", allow_any_filesystem=True)
    for node in cluster.nodes:
        node.data_directory.mkdir(parents=True)
        node.command_prefix = make_tmpfs_prefix(node.data_directory, "256m")
    client = cluster.start().connect("n0")
    infos = put_backlog(client, MIB)
    fillers = [Path(f"/proc/{node.pid}/root{node.data_directory}/filler") for node in cluster.nodes]
    for filler in fillers:
        assert "No space left" in run_program("cp", "/dev/zero", filler, check=False).stderr

    infos += put_until_backpressure(client, "snapshot/1", MIB)[0]
    for info in infos:
        check_payload(client, info)
    assert all(node["disk_error"] for node in cluster.get_usage()["nodes"])
    assert all(len(node.read_log()) < 64 * KIB for node in cluster.nodes)

    for filler in fillers:
        filler.unlink()
    check_payload(client, put_backlog(client, MIB)[-1])


def test_node_killed_during_spill_loses_nothing_and_leaks_no_disk_space(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="1GiB", failure_timeout="2s")
    victim = cluster.nodes[1]
    client = cluster.connect("n0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        runs = [
            executor.submit(put_backlog, client, size, 96 * MIB) for size in (200 * KIB, 3 * MIB)
        ]
        cluster.wait_until(lambda: len(list_spill_files(victim, "*")) > 1)
        victim.restart()
        infos = [info for run in runs for info in run.result()]

    for info in infos:
        check_payload(client, info)
        client.retire(info.name, info.version)
    cluster.wait_for_status(lambda status: sum_node_field(status, "disk_used_bytes") == 0)
    cluster.wait_until(lambda: not any(map(list_spill_files, cluster.nodes)))


def test_data_directory_on_tmpfs_is_refused_unless_allowed(start_cluster):
    cluster = start_cluster(3)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        node = cluster.add_node(start=False, data_dir=directory)
        node.start(wait=False)
        assert node.wait_for_exit() != 0
        assert "is on tmpfs" in node.read_log()
        node.options["allow_any_filesystem"] = True
        node.start()
        node.kill()

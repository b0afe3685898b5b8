"""Checkpoints into one directory, before and after `rostrum recover`."""

import shutil

from background import start_checkpoint
from harness import run_program
from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor


def test_periodic_checkpoint_continues_after_a_refusal(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    stop_survivor(cluster).put("model/weights", b"only in the lost entries")
    with start_checkpoint(cluster, checkpoint, "--every=0.5s", "--timeout=2s") as process:
        try:
            assert "Saved 1 streams" in process.stdout.readline()
            client = recover_from_survivor(cluster)
            assert any("lacks since" in line for line in process.stderr)
            client.put("log/0", b"line")
            client.put("result/0", b"value")
            client.delete_stream("model")
            assert any("Saved 2 streams" in line for line in process.stdout)
        finally:
            process.kill()


def test_nodes_outside_a_recovery_keep_its_checkpoint(start_cluster, disk_directory):
    checkpoint, old_space = disk_directory / "checkpoint", disk_directory / "old_space"
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    stop_survivor(cluster)
    old_disks = [node.snapshot_disk() for node in cluster.nodes]
    run_program("cp", "-a", cluster.space, old_space)
    recover_from_survivor(cluster).put("model/weights", b"trained after the recovery")
    cluster.run_cli("checkpoint", checkpoint)
    files = {path: path.read_bytes() for path in checkpoint.iterdir()}

    # These are the nodes of a majority that was cut off, with a space directory of their own.
    for node in cluster.nodes:
        node.kill()
    shutil.rmtree(cluster.space)
    old_space.rename(cluster.space)
    for node, disk in zip(cluster.nodes, old_disks, strict=True):
        node.restart(disk=disk, wait=False)
    cluster.wait_until_ready()
    assert cluster.run_cli("checkpoint", checkpoint, check=False).returncode == 9
    assert {path: path.read_bytes() for path in checkpoint.iterdir()} == files

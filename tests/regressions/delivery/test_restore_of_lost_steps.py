"""A copy of a recovered space still knows that a run's steps may be lost."""

import pytest

import rostrum
from local_space import open_local_space
from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor


def test_run_without_a_surviving_version_reports_lost_steps(start_cluster, disk_directory):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    run = cluster.connect("n0").begin_run("field", name_count=1)
    stop_survivor(cluster).put("field/0", b"state", step=1, run=run.id)
    with pytest.raises(rostrum.LostError):
        recover_from_survivor(cluster).find_complete_step("field/*", name_count=1)
    cluster.run_cli("checkpoint", disk_directory / "checkpoint")
    with open_local_space(disk_directory / "job") as space:
        space.start("--restore", disk_directory / "checkpoint", node_count=3)
        with rostrum.connect(space.path) as client, pytest.raises(rostrum.LostError):
            client.find_complete_step("field/*", name_count=1)


def test_lost_steps_last_through_restores_until_a_rollback(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.connect("n0")
    client.begin_run("field", name_count=1)
    client.put("plain/0", b"state", step=0)
    stop_survivor(cluster).put("plain/1", b"state", step=0)
    client = recover_from_survivor(cluster)
    client.begin_run("later", name_count=1)
    cluster.run_cli("checkpoint", checkpoint)
    with open_local_space(disk_directory / "job") as space:
        for restore_index in range(3):
            space.start("--restore", checkpoint, node_count=3)
            with rostrum.connect(space.path) as client:
                assert client.find_complete_step("later/*", name_count=1) is None
                with pytest.raises(rostrum.LostError):
                    client.find_complete_step("plain/*", name_count=2)
                if restore_index == 2:
                    assert client.find_complete_step("field/*", name_count=1) is None
                else:
                    with pytest.raises(rostrum.LostError):
                        client.begin_run("field", name_count=1)
                    if restore_index == 1:
                        client.retire_after_step("field/*", -1)
                    space.run("checkpoint", checkpoint)
            space.run("down", "--discard")

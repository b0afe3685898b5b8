"""A copy of a recovered space still knows that a run's steps may be lost."""

import pytest

import rostrum
from operator_helpers import (
    RECOVERY_OPTIONS,
    open_local_space,
    recover_from_survivor,
    stop_survivor,
)


@pytest.mark.xfail(reason="only the numbers of a name's versions record a recovery", strict=True)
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

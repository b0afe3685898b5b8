"""A stream that was deleted between a checkpoint and `recover` blocks no later checkpoint."""

import pytest

from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor

pytestmark = pytest.mark.tmpfs


def write_checkpoint_after_recovery(start_cluster, deletes_stream):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.nodes[0].connect()
    client.put("model/0", b"weights")
    client.put("scratch/0", b"temporary")
    checkpoint = cluster.directory / "checkpoint"
    cluster.run_cli("checkpoint", checkpoint)
    if deletes_stream:
        client.delete_stream("scratch")
    stop_survivor(cluster)
    recover_from_survivor(cluster)
    cluster.run_cli("checkpoint", checkpoint)


def test_checkpoint_succeeds_after_a_deletion_and_a_recovery(start_cluster):
    write_checkpoint_after_recovery(start_cluster, deletes_stream=True)

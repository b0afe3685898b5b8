"""After `recover`, `checkpoint` refuses its directory because of a stream that was deleted.

The last checkpoint has that stream, and the recovered space does not. The cluster map keeps only
the last 1,024 deletions, so after that many others the command takes the stream for lost.
"""

import pytest

from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor

pytestmark = pytest.mark.tmpfs


@pytest.mark.xfail(reason="the map has dropped the deletion", raises=AssertionError, strict=True)
def test_checkpoint_succeeds_after_many_deletions_and_a_recovery(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.nodes[0].connect()
    client.put("model/0", b"weights")
    client.put("scratch/0", b"temporary")
    checkpoint = cluster.directory / "checkpoint"
    cluster.run_cli("checkpoint", checkpoint)
    client.delete_stream("scratch")
    for index in range(1100):
        client.delete_stream(f"task-{index}")
    stop_survivor(cluster)
    recover_from_survivor(cluster)
    cluster.run_cli("checkpoint", checkpoint)

"""`down` and then `up` erase every log of a shard, and with them all its acknowledged versions.

Trigger: many outputs that have an `event.sequence`, and a name without a slash. Each adds its name
and about 95 bytes to the header of the shard's snapshot, until that exceeds 256 MiB. There is no
fault.

Cause: RunTable::CountCommit (src/directory/runs/state/run_table.cc) adds a StreamRuns entry for
each such name, and ShardSnapshotSource (src/directory/state/shard_snapshot.cc) encodes all entries
into one part. SnapshotFile::AppendPart (src/raft/snapshot_file.cc) writes any size, but ReadRange
takes a record above 256 MiB for damage. So SnapshotManager::ReadPartToRestore calls EraseLog, on
every voter.
"""

import pytest

from harness import capture_error
from restarts import start_nodes, stop_space

# isort: split
from derived_outputs import put_derived_outputs, put_until_snapshot


def check_version_survives_a_resume(start_cluster, separator):
    # One node keeps the test short. Three nodes with tolerated_failures=1 lose the shard too.
    cluster = start_cluster(
        1, tolerated_failures=0, shards=1, failure_timeout="10s", ram="1GB", disk="2GB"
    )
    client = cluster.connect("n0")
    client.create_stream("model", durability="disk")
    client.put("model/0", b"weights")
    put_derived_outputs(client, separator, 250_000)
    put_until_snapshot(cluster, client)
    stop_space(cluster)
    start_nodes(cluster.nodes)
    error = capture_error(lambda: cluster.connect("n0", timeout=30).get("model/0", timeout=30))
    log_errors = [line for line in cluster.nodes[0].read_log().splitlines() if "[error]" in line]
    assert error is None, f"an acknowledged version is unreadable: {error}; {log_errors}"


@pytest.mark.xfail(strict=False)
def test_down_and_up_keep_an_acknowledged_version(start_cluster):
    check_version_survives_a_resume(start_cluster, "_")

"""After one node has lost its disk, a shard never regains its third voter.

Trigger: many outputs that have an `event.sequence`, and a name without a slash. Each adds its name
and about 95 bytes to the header of the shard's snapshot, until that exceeds 64 MiB.

Cause: RunTable::CountCommit (src/directory/runs/state/run_table.cc) adds a StreamRuns entry for
each such name, and ShardSnapshotSource (src/directory/state/shard_snapshot.cc) encodes all entries
into one part. SnapshotManager::SendParts (src/raft/snapshot_manager.cc) sends a part as one frame,
which fails above kMaxFramePayloadBytes, and is repeated without a message in the log.
"""

import time

import pytest

# isort: split
from derived_outputs import put_derived_outputs, put_until_snapshot


def check_protection_is_restored(start_cluster, separator):
    cluster = start_cluster(3, shards=1, failure_timeout="10s")
    client = cluster.connect("n0")
    put_derived_outputs(client, separator, 66_000)
    put_until_snapshot(cluster, client)
    cluster.get_node("n2").restart(disk="empty")
    deadline = time.monotonic() + 45
    while (status := cluster.get_status())["survivable_failures"] < 1:
        assert time.monotonic() < deadline, f"protection is not restored: {status['problems']}"
        time.sleep(1)


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_node_with_an_empty_disk_becomes_a_voter(start_cluster):
    check_protection_is_restored(start_cluster, "_")

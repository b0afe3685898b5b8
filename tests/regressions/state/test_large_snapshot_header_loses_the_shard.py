"""After a clean `down`, every voter deletes its intact snapshot, and the shard's names are lost.

Trigger: a consumer puts its outputs with `event.sequence`, to names whose first component differs
for each item, such as "KEY/out" or a name without a slash. The names here are long only to shorten
the test. The shard uses under half of its memory budget, and `status` is clean.

Cause: RunTable::CountCommit adds a StreamRuns entry for each such stream, which no retirement
removes. ShardSnapshotSource (src/directory/state/shard_snapshot.cc) encodes all entries into one
snapshot part, at about 92 bytes plus the name each.
- Above 64 MiB, TcpRpc::RouteMessage refuses the SnapshotPartRequest, so no voter can be replaced.
- Above 256 MiB, SnapshotFile::ReadRange calls the record corrupt, although AppendPart has written
  it. SnapshotManager::ReadPartToRestore then erases the snapshot and the log, on every voter.
"""

import pytest

from harness import capture_error
from large_spaces import fill_log_until_new_snapshots, put_names, receive_event_sequence


def format_stream_per_item(index):
    return f"{index:01020d}/out"


def format_name_in_one_stream(index):
    return f"out/{index:01020d}"


def start_space_with_outputs(start_cluster, format_name, output_count):
    cluster = start_cluster(3, ram="128MB", disk="2GB", shards=1)
    client = cluster.connect()
    client.create_stream("model", durability="disk")
    client.put("model/weights", b"weights")
    put_names(cluster, format_name, output_count, sequence=receive_event_sequence(client))
    fill_log_until_new_snapshots(cluster, client)
    cluster.wait_for_complete_status(lambda status: not status["problems"])
    return cluster


def check_resume_keeps_versions(start_cluster, format_name):
    cluster = start_space_with_outputs(start_cluster, format_name, output_count=245_000)
    cluster.run_cli("down")
    for node in cluster.nodes:
        node.wait_for_exit()
    for node in cluster.nodes:
        node.start(wait=False)

    error = capture_error(cluster.connect().get, "model/weights", timeout=90)
    discards = [
        line
        for node in cluster.nodes
        for line in node.read_log().splitlines()
        if "discards" in line
    ]
    assert error is None, (
        f"an acknowledged version is unreadable after a resume: {error} {discards}"
    )


def check_replaced_voter_catches_up(start_cluster, format_name):
    cluster = start_space_with_outputs(start_cluster, format_name, output_count=65_000)
    cluster.nodes[2].restart(disk="empty")
    cluster.wait_for_complete_status(
        lambda status: status["survivable_failures"] == 1 and not status["problems"],
        timeout=45,
        description="the space to survive a failure again",
    )


@pytest.mark.xfail(strict=False)
def test_resume_keeps_acknowledged_versions(start_cluster):
    check_resume_keeps_versions(start_cluster, format_stream_per_item)


@pytest.mark.xfail(strict=False)
def test_replaced_voter_catches_up(start_cluster):
    check_replaced_voter_catches_up(start_cluster, format_stream_per_item)

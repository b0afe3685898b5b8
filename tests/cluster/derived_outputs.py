"""Fills a shard with outputs that have event sequences, and makes it take snapshots."""

import itertools

LONG_NAME_BYTES = 1000


def make_event_sequence(client):
    """Return the `sequence` of a data event."""
    client.put("task/0", b"input")
    with client.subscribe("task/*", group="workers") as subscription:
        return subscription.poll(30).sequence


def put_derived_outputs(client, separator, count):
    """Put `count` outputs with an event sequence. With "_", each name is a stream of its own.

    The names are long only to reach a given byte count with fewer puts.
    """
    sequence = make_event_sequence(client)
    for index in range(count):
        name = f"result{separator}{index:0{LONG_NAME_BYTES}}"
        client.put_async(name, b"output", sequence=sequence, timeout=120)
        if index % 250 == 0:
            client.flush(timeout=120)
    client.flush(timeout=120)


def list_snapshot_inodes(cluster):
    directories = [next(node.data_directory.glob("*/raft/group-0")) for node in cluster.nodes]
    paths = [directory / "snapshot" for directory in directories]
    return [path.stat().st_ino if path.exists() else None for path in paths]


def put_until_snapshot(cluster, client):
    """Grow the log of shard 0 until every node has written a snapshot that began in this call."""
    client.create_stream("filler", keep_last=1)
    inodes = list_snapshot_inodes(cluster)
    # A snapshot that is being written has an earlier state.
    remaining_counts = [
        2 if any(node.data_directory.glob("*/raft/group-0/snapshot.pending")) else 1
        for node in cluster.nodes
    ]
    for index in itertools.count():
        client.put("filler/0", b"", attrs={"text": "x" * 60_000}, timeout=120)
        if index % 50 != 0:
            continue
        previous_inodes, inodes = inodes, list_snapshot_inodes(cluster)
        for node_index, inode in enumerate(inodes):
            remaining_counts[node_index] -= inode != previous_inodes[node_index]
        if max(remaining_counts) <= 0:
            return

"""A space that is sized by docs/sizing.md writes most of its data to disk, although no group lags.

Trigger: plain use, with that example at a fiftieth of its size, and the campaign's ratio of 3
simulation ranks to one analysis rank. Every version is acknowledged before the next step begins.

Cause: the rule assumes that the replicas are spread evenly. But a put places its second replica on
the node of the group member that will read it (docs/subscriptions.md, "A new name"), and that
replica stays for the stream's retention. So each analysis node holds the replicas of four ranks
instead of two, exceeds the spill threshold of 50% in every step, and writes beside nodes that are
20% full.
"""

import contextlib
import threading
import time

import numpy as np
import pytest

from harness import wait_until

NODE_COUNT = 9
OBJECT_BYTES = 6_000_000
STEP_COUNT = 14
MAX_SPILLED_SHARE = 0.2


def acknowledge_events(client):
    for event in client.subscribe("snapshot/*", group="analysis"):
        event.ack()


def measure_spilled_share(start_cluster, member_count):
    """Return the bytes that the nodes have written to disk for each byte that was put."""
    cluster = start_cluster(NODE_COUNT, rack_count=3, ram="100MB", disk="2GB")
    client = cluster.connect()
    groups = ["analysis"] if member_count else None
    client.create_stream("snapshot", until_consumed=groups, keep_last=3)
    producers = [node.connect() for node in cluster.nodes]
    snapshot = np.ones(OBJECT_BYTES, "u1")
    with contextlib.ExitStack() as cleanup:
        for node in cluster.nodes[:member_count]:
            member = threading.Thread(target=acknowledge_events, args=[node.connect()])
            member.start()
            cleanup.callback(member.join)
        cleanup.callback(client.close_stream, "snapshot")
        for step in range(STEP_COUNT):
            for rank, producer in enumerate(producers):
                producer.put_async(f"snapshot/{rank}", snapshot, step=step)
            for producer in producers:
                producer.flush()
            if member_count:
                wait_until(lambda: not client.list_unacknowledged("snapshot/*", "analysis").ranges)
            time.sleep(0.5)
    written_bytes = sum(node["disk_written_bytes"] for node in cluster.get_usage()["nodes"])
    return written_bytes / (NODE_COUNT * STEP_COUNT * OBJECT_BYTES)


@pytest.mark.xfail(reason="the members' nodes hold most replicas")
def test_little_spills_while_three_members_keep_up(start_cluster):
    assert measure_spilled_share(start_cluster, member_count=3) < MAX_SPILLED_SHARE, (
        "--ram follows the sizing rule and the group never lags, so nothing should spill"
    )

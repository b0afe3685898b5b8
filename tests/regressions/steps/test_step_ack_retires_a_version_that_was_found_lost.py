"""A step's `ack` keeps a version that a read found lost, also if another part of it had arrived."""

import threading
import time
from pathlib import Path

import numpy as np
import pytest

import rostrum
from consumer_groups import GROUP, begin_field_run, list_live_versions

LARGE_BYTES = 200_000_000


def count_sent_bytes():
    """Return the bytes that the loopback interface has carried in this network namespace."""
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def kill_during_read(holder, initial_bytes):
    deadline = time.monotonic() + 20
    while count_sent_bytes() < initial_bytes + LARGE_BYTES / 3 and time.monotonic() < deadline:
        pass
    holder.kill()


def list_versions_after_a_failed_read(start_cluster, arrays):
    cluster = start_cluster(3, ram="300MB", disk="1GB")
    client = cluster.connect("n0")
    run = begin_field_run(client, 1, tolerated_failures=0, durability="disk")
    payload = {"large": np.ones(LARGE_BYTES, np.uint8), "small": np.ones(4)}
    (holder,) = cluster.get_holders(client.put("field/0", payload, step=0, run=run))
    reader = cluster.connect(next(node.name for node in cluster.nodes if node is not holder))
    with reader.subscribe_steps("field", GROUP) as subscription:
        step = subscription.poll(30)
        assert step.read("small").sum() == 4
        thread = threading.Thread(target=kill_during_read, args=[holder, count_sent_bytes()])
        thread.start()
        with pytest.raises(rostrum.LostError):
            step.read_many(arrays, timeout=60)
        thread.join()
        holder.start()
        cluster.wait_until(lambda: all(info.replicas for info in reader.list_versions("field/*")))
        step.ack()
    return list_live_versions(reader)


def test_version_stays_if_a_later_part_of_the_failed_read_has_arrived(start_cluster):
    assert list_versions_after_a_failed_read(start_cluster, ["large", "small"]) == [("field/0", 0)]

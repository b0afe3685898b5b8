"""A checkpoint of consecutive versions moves no object between the nodes."""

import os
import time
from pathlib import Path

import pytest

NODE_COUNT = 6
OBJECT_BYTES = 200_000
VERSION_COUNT = 1200

pytestmark = pytest.mark.tmpfs


def read_loopback_bytes():
    """The test's network namespace has only this space."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def measure_moved_fraction(start_cluster, name_count):
    cluster = start_cluster(NODE_COUNT, ram="256MB")
    clients = [node.connect() for node in cluster.nodes]
    data = os.urandom(OBJECT_BYTES)
    for index in range(VERSION_COUNT):
        clients[index % NODE_COUNT].put_async(f"snapshot/{index % name_count}", data)
    for client in clients:
        client.flush()
    time.sleep(1)
    initial_bytes = read_loopback_bytes()
    result = cluster.run_cli("checkpoint", cluster.directory / "checkpoint")
    assert result.stderr == "", "a worker has failed, which permits transfers"
    return (read_loopback_bytes() - initial_bytes) / (VERSION_COUNT * OBJECT_BYTES)


def test_checkpoint_of_consecutive_versions_moves_no_object(start_cluster):
    assert measure_moved_fraction(start_cluster, name_count=NODE_COUNT) < 0.05

"""A drain replaces replicas that `down` has flushed by ones in RAM, so a crash loses the versions.

Trigger: after `down` and a resume, two of five nodes are drained, one after the other. Then all
nodes crash and restart. Without the drains, every version is readable.

Cause: only the moves of src/node/replica/replica_overflow.cc (`keeps_flush`) ask their target to
sync. The copies of a drain or a repair have the stream's durability.
"""

import time

import pytest

from harness import capture_error

NAMES = [f"field/{index}" for index in range(60)]


def list_errors_after_a_crash(start_cluster, drained_names):
    cluster = start_cluster(5)
    clients = [node.connect() for node in cluster.nodes]
    for index, name in enumerate(NAMES):
        clients[index % len(clients)].put(name, bytes(1000))
    cluster.run_cli("down")
    for node in cluster.nodes:
        node.wait_for_exit()
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    time.sleep(2)
    for node in map(cluster.get_node, drained_names):
        cluster.run_cli("drain", node.name, "--allow-capacity-loss")
        node.kill()
        cluster.nodes.remove(node)
    time.sleep(5)
    for node in cluster.nodes:
        node.freeze()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    time.sleep(3)
    client = cluster.connect()
    return [error for name in NAMES if (error := capture_error(client.get, name, timeout=10))]


@pytest.mark.xfail(strict=False)
def test_flushed_versions_survive_a_crash_after_two_drains(start_cluster):
    assert list_errors_after_a_crash(start_cluster, ["n4", "n3"]) == []

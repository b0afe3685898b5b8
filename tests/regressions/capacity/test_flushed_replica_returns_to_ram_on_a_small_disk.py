"""A crash of all nodes loses flushed versions that have moved to nodes with more RAM than disk.

Such a node does not sync a replica that replaces a flushed one, even if its disk is nearly empty.
FlushedCopyLister::ListObjectsToSync and ReplicaOverflow (src/node/replica) sync it only if
HasDiskForAllReplicas is true of the new node.
"""

import pytest

import rostrum
from restarts import crash_and_resume_space, resume_until_protected, stop_space

pytestmark = pytest.mark.tmpfs

NAMES = [f"field/{index}" for index in range(60)]


@pytest.mark.xfail(reason="the new holders do not sync the replicas", raises=rostrum.LostError)
def test_flushed_versions_survive_a_crash_after_moves_to_small_disks(start_cluster):
    cluster = start_cluster(5, ram="64MB", disk="48MB", failure_timeout="2s")
    clients = [node.connect() for node in cluster.nodes]
    for index, name in enumerate(NAMES):
        clients[index % len(clients)].put(name, bytes(1000))
    stop_space(cluster)
    resume_until_protected(cluster)
    for node in cluster.nodes[3:]:
        cluster.run_cli("drain", node.name, "--allow-capacity-loss")
        node.kill()
        cluster.nodes.remove(node)
    for node in cluster.nodes:
        node.freeze()
    crash_and_resume_space(cluster)
    client = cluster.connect()
    for name in NAMES:
        assert client.get(name).data == bytes(1000)

"""After the second rack has paused and returned, its replicas are dropped as surplus.

Trigger: two racks with the failure domain `node`. The only node of the second rack pauses until
repair has replaced its replicas, and then returns with all of them.

Cause: FindSurplusReplica (src/directory/state/replica_policy.cc) ignores racks, and selects the
last listed replica, which is the one that has returned.
"""

import time

import pytest

VERSION_COUNT = 40


def count_versions_in_one_rack(create_cluster, has_pause):
    cluster = create_cluster(3, rack_count=2, failure_domain="node", failure_timeout="2s").start()
    client = cluster.connect("n0")
    names = [f"data/{index}" for index in range(VERSION_COUNT)]
    for name in names:
        client.put(name, bytes(100_000))
    if has_pause:
        racks = [node.rack for node in cluster.nodes]
        (node,) = [node for node in cluster.nodes if racks.count(node.rack) == 1]
        node.freeze()
        node.wait_for_state("dead")
        cluster.wait_for_complete_status(lambda status: status["versions"]["under_protected"] == 0)
        node.resume()
        cluster.wait_for_status(lambda status: status["survivable_failures"] == 1, 60)
        time.sleep(10)
    return sum(len({replica.rack for replica in client.stat(name).replicas}) == 1 for name in names)


@pytest.mark.xfail(strict=False)
def test_returning_rack_keeps_its_replicas(create_cluster):
    assert count_versions_in_one_rack(create_cluster, has_pause=True) <= 2

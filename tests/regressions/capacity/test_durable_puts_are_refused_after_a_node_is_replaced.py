"""After a node returns empty, every durable put is refused at 72% of the space's capacity.

Trigger: an ordinary fault. One of three nodes fails and returns with an empty disk, and the limit
of durable replicas is lower than that of all replicas: --ram exceeds --disk, or the objects are
small and take whole sectors.

Cause: ReplicaRebalancer::ExceedsShare (src/node/replica/replica_rebalancer.cc) compares only bytes
and copies with their limits, and not the durable bytes on disk. The survivors refuse every put,
never start a pass, and the new node stays empty.
"""

import pytest

from storage_loads import KIB, fill_space, wait_for_repair, wait_until_protected

NAMES = ["model/0"]
OBJECT_SIZE = 256 * KIB


def check_capacity_after_replacement(start_cluster, ram):
    cluster = start_cluster(3, rack_count=3, ram=ram, disk="32MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("model", durability="disk")
    full_count, _ = fill_space(client, NAMES, OBJECT_SIZE)
    live_count = full_count * 72 // 100
    for version in range(1, full_count - live_count + 1):
        client.retire(NAMES[0], version)

    node = cluster.nodes[2]
    node.kill()
    node.wait_for_state("dead")
    assert wait_for_repair(cluster)["versions"]["under_protected"] == 0
    node.restart(disk="empty")
    wait_until_protected(cluster)

    added_count, error = fill_space(client, NAMES, OBJECT_SIZE, refusal_seconds=20)
    replica_bytes = [entry["replica_bytes"] for entry in cluster.get_usage()["nodes"]]
    assert live_count + added_count >= 0.85 * full_count, (
        f"the space took {full_count} versions before the failure, and is now full at "
        f"{live_count + added_count}; replica_bytes={replica_bytes}; {error}"
    )


@pytest.mark.xfail(reason="rebalancing ignores durable bytes")
def test_replaced_node_fills_again_if_the_disk_is_the_limit(start_cluster):
    check_capacity_after_replacement(start_cluster, ram="128MiB")

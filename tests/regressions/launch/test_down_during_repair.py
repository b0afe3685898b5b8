"""`down` does not need the flush of a silent node that holds no replica."""

from payloads import MIB, put_payload


def check_down_succeeds(cluster, has_silent_node):
    for node in cluster.nodes[2:]:
        node.options |= {"ram": "16MB", "disk": "1MB"}  # Too small for the replica.
    spare_node = cluster.start().add_node()  # A put needs three nodes with capacity for it.
    with cluster.connect("n0") as client:
        put_payload(client, "data/0", 1, 24 * MIB)
        cluster.run_cli("drain", spare_node.name, "--allow-capacity-loss")
        assert set(cluster.get_holders(client.stat("data/0"))) == set(cluster.nodes[:2])
    cluster.nodes[1].kill()
    cluster.nodes[1].wait_for_state("dead")
    if has_silent_node:
        cluster.nodes[6].kill()
    cluster.run_cli("down")


def test_down_succeeds_without_a_node_that_holds_nothing(create_cluster):
    check_down_succeeds(create_cluster(7), has_silent_node=True)

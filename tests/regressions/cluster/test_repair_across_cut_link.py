"""Repair reaches its only possible target although the shard's leader does not."""

from network_faults import block_both_directions


def test_repair_finishes(create_cluster, shape_network):
    cluster = create_cluster(8, shards=1, ram="16MB", disk="16MB")
    network = shape_network(cluster)
    # Only the nodes that join later, and so do not lead, have capacity for the object. A put needs
    # three of them.
    *cluster.nodes, holder, target, spare_node = cluster.nodes
    cluster.start()
    for node in (holder, target, spare_node):
        cluster.nodes.append(node)
        node.options |= {"ram": "128MB", "disk": "128MB"}
        node.start()
    client = network.connect(holder)
    client.create_stream("model", tolerated_failures=0)
    assert cluster.get_holders(client.put("model", bytes(40_000_000))) == [holder]
    cluster.run_cli("drain", spare_node.name, "--allow-capacity-loss")
    status = cluster.wait_for_status(lambda status: status["shards"][0]["leader"])
    block_both_directions(network, [cluster.get_node(status["shards"][0]["leader"])], [target])
    client.update_stream("model", tolerated_failures=1, timeout=30)
    cluster.wait_until(
        lambda: target in cluster.get_holders(client.stat("model")), 60, "the repair"
    )

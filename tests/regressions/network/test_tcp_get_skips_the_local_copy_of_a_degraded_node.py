"""A client on the host of a degraded node reads that node's own copy."""

import numpy as np
import pytest

from network_faults import set_link_rate


@pytest.mark.tmpfs
def test_get_reads_the_local_copy_of_a_degraded_node(create_cluster, shape_network):
    cluster = create_cluster(5, ram="250MB")
    network = shape_network(cluster, link_rate="100MB")
    node, other_node, *_ = cluster.start().nodes
    client, producer = network.connect(node), network.connect(other_node)
    assert node in cluster.get_holders(client.put("snapshot", np.ones(60_000_000, np.uint8)))
    set_link_rate(network, [node], 4_000_000)

    def is_degraded():
        client.put("traffic", bytes(8_000_000))
        client.get("other", producer.put("other", bytes(8_000_000)).version)
        entries = cluster.get_status(node=other_node.name)["nodes"]
        return any(entry["name"] == node.name and entry["state"] == "degraded" for entry in entries)

    cluster.wait_until(is_degraded, timeout=120, description="the degraded state")
    # The slow link needs 15 s for the object. A client's threads keep their network namespace.
    with network.enter_host(node):
        assert node.connect(shared_memory=False).get("snapshot", timeout=5).data.all()
        assert node.connect().get("snapshot", selection=np.s_[1000:], timeout=5).data.all()

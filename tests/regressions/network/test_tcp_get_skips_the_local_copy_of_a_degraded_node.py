"""A client on the host of a degraded node reads that node's own copy."""

import numpy as np
import pytest

from network_faults import set_link_rate
from transfer_loads import measure_call

OBJECT_BYTES = 60_000_000
TIMEOUT = 3


def measure_local_gets(create_cluster, shape_network, is_link_slow):
    cluster = create_cluster(5, ram="250MB")
    network = shape_network(cluster, link_rate="100MB")
    node, other_node, *_ = cluster.start().nodes
    data = np.ones(OBJECT_BYTES, np.uint8)
    shared_client = network.connect(node)
    assert node in cluster.get_holders(shared_client.put("snapshot", data))
    if is_link_slow:
        set_link_rate(network, [node], 4_000_000)
        producer = network.connect(other_node)

        def is_degraded():
            with network.enter_host(node):
                shared_client.put("traffic", bytes(8_000_000))
                shared_client.get("other", producer.put("other", bytes(8_000_000)).version)
            status = cluster.get_status(node=other_node.name)
            return any(e["name"] == node.name and e["state"] == "degraded" for e in status["nodes"])

        cluster.wait_until(is_degraded, description="the degraded state")
    with network.enter_host(node):
        tcp_client = node.connect(shared_memory=False)
        results = [
            measure_call(tcp_client.get, "snapshot", timeout=TIMEOUT),
            measure_call(shared_client.get, "snapshot", selection=np.s_[1000:], timeout=TIMEOUT),
        ]
    print(results)
    return [error for _, error in results if error]


@pytest.mark.tmpfs
def test_get_reads_the_local_copy_of_a_degraded_node(create_cluster, shape_network):
    assert not measure_local_gets(create_cluster, shape_network, is_link_slow=True)

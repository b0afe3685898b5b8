"""Gets over TCP avoid a holder that `status` names as degraded."""

import pytest

from network_faults import remove_last_node, set_link_rate
from transfer_loads import measure_call

OBJECT_BYTES = 150_000_000
GET_COUNT = 12
TIMEOUT = 10


def list_errors(create_cluster, shape_network):
    cluster = create_cluster(6, ram="400MB")
    network = shape_network(cluster, link_rate="100MB")
    client_host = remove_last_node(cluster)
    slow_node = cluster.start().nodes[0]
    info = network.connect(slow_node).put("snapshot", bytes(OBJECT_BYTES))
    other_nodes = [node for node in cluster.nodes if node not in cluster.get_holders(info)]
    set_link_rate(network, [slow_node], 8_000_000)
    errors = []
    for _ in range(GET_COUNT):
        with network.enter_host(client_host):
            client = other_nodes[0].connect(shared_memory=False)
            errors += filter(None, [measure_call(client.get, "snapshot", timeout=TIMEOUT)[1]])
        if len(errors) == 2:  # The first has given the space the time to notice the slow link.
            break
    print(errors, cluster.get_status(node=other_nodes[0].name)["problems"])
    return errors


@pytest.mark.large
@pytest.mark.tmpfs
def test_tcp_get_leaves_a_slow_holder(create_cluster, shape_network):
    errors = list_errors(create_cluster, shape_network)
    assert len(errors) < 2, "gets time out although a healthy holder is idle"

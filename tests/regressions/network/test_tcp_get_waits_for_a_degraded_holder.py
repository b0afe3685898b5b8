"""Half of the gets over TCP time out on a holder that `status` names as degraded.

Trigger: one holder's link falls from 100 MB/s to 8 MB/s. The other holder could send the object in
1.5 s. The reader's host has no node; a client whose node has no free RAM downloads likewise.

Cause: ObjectReader::LocateHolders lists the holders in the random order of
ObjectFetcher::ListSources, which ignores ClusterView::IsDegraded. ObjectSource::DownloadFromHolders
(src/client/get/object_source.cc) leaves a holder only at an error or after 400 ms without a byte,
never for its rate.
"""

import pytest

from network_faults import remove_last_node, set_link_rate
from transfer_loads import measure_call

OBJECT_BYTES = 150_000_000
GET_COUNT = 12
TIMEOUT = 10


def list_errors(create_cluster, shape_network, uses_tcp):
    cluster = create_cluster(6, ram="400MB")
    network = shape_network(cluster, link_rate="100MB")
    client_host = remove_last_node(cluster)
    slow_node = cluster.start().nodes[0]
    info = network.connect(slow_node).put("snapshot", bytes(OBJECT_BYTES))
    other_nodes = [node for node in cluster.nodes if node not in cluster.get_holders(info)]
    set_link_rate(network, [slow_node], 8_000_000)
    errors = []
    for index in range(GET_COUNT if uses_tcp else len(other_nodes)):
        node = other_nodes[0 if uses_tcp else index]
        with network.enter_host(client_host if uses_tcp else node):
            client = node.connect(shared_memory=not uses_tcp)
            errors += filter(None, [measure_call(client.get, "snapshot", timeout=TIMEOUT)[1]])
        if len(errors) == 2:  # The first has given the space the time to notice the slow link.
            break
    print(errors, cluster.get_status(node=other_nodes[0].name)["problems"])
    return errors


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_tcp_get_leaves_a_slow_holder(create_cluster, shape_network):
    errors = list_errors(create_cluster, shape_network, uses_tcp=True)
    assert len(errors) < 2, "gets time out although a healthy holder is idle"

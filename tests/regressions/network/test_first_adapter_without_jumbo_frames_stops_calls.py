"""With several adapters, a first one that drops large packets stops calls while `status` is clean.

Trigger: the switch port of one node's first adapter loses its jumbo frames. Or all ports of the
first rail do, which is one switch. The second adapter works.

Cause: Connector::ConnectToNode (src/net/connector.cc) changes `first_adapter_index` only if another
adapter finishes the handshake sooner. The handshake has small packets, so the replacement of a
blocked connection takes the same adapter every time. And TcpRpc::StartLink shortens the
acknowledgement timeout to 500 ms if there are several adapters, while MtuMonitor::ProbePeer counts
a padded probe that fails within 1 s as kUnreachable, so the monitor never sees a dropped probe.
"""

import time

import pytest

from adapters import add_adapters, get_router_port
from transfer_loads import measure_call, replace_rules

INLINE_BYTES = 30_000
TIMEOUT = 20


def run_calls(create_cluster, shape_network, adapter_index, faulty_node_count):
    """Return the first error of a client on a faulty node."""
    cluster = create_cluster(5, shards=1)
    network = shape_network(cluster)
    add_adapters(network, cluster.nodes, 2)
    node = cluster.start().nodes[-1]
    client = network.connect(node)
    client.put("sample", bytes(INLINE_BYTES))
    ports = [get_router_port(host, adapter_index) for host in cluster.nodes[-faulty_node_count:]]
    fields = ["iifname", "oifname"]
    replace_rules(
        *(f'{field} "{port}" meta length > 1500 drop' for port in ports for field in fields)
    )
    for _ in range(15):  # A quarantine starts about 10 s after the fault.
        with network.enter_host(node):
            error = measure_call(client.put, "sample", bytes(INLINE_BYTES), timeout=TIMEOUT)[1]
        if error:
            return f"{error}; status reports {cluster.get_status(node='n0')['problems']}"
        time.sleep(1)
    return None


@pytest.mark.xfail(reason="the handshake has only small packets")
@pytest.mark.tmpfs
@pytest.mark.parametrize("faulty_node_count", [1, 5], ids=["one_port", "whole_rail"])
def test_calls_use_the_second_adapter(create_cluster, shape_network, faulty_node_count):
    assert run_calls(create_cluster, shape_network, 0, faulty_node_count) is None

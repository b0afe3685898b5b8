"""Without a shared filesystem, a client never fails over once the other nodes have been restarted.

Trigger: each host has its own copy of the space directory (docs/operating.md#starting). While a
client is connected, the other nodes restart one by one, with a clean `status` in between, and get
new ports. Later the client's node is killed. That is the only failure at that time.

Cause: NodeConnector::OpenSession (src/client/connection/node_connector.cc) takes `failover_nodes_`
from the reply to its first request and never refreshes it. The only other source is the contact
files, and this host has only that of the dead node.
"""

import pytest

from harness import capture_error
from unshared_hosts import start_unshared_cluster, wait_until_healthy


def check_client_fails_over(create_cluster, connects_before_restarts):
    cluster = start_unshared_cluster(create_cluster, seed_count=1)
    client = cluster.connect()
    client.put("model", b"first")
    for node in cluster.nodes[1:]:
        node.terminate()
        node.start()
        wait_until_healthy(cluster)
    if not connects_before_restarts:
        client = cluster.connect()
    client.put("model", b"second")
    cluster.nodes[0].kill()
    error = capture_error(client.put, "model", b"third", timeout=30)
    assert error is None, f"one failure after `survivable_failures` was 1: {error}"


@pytest.mark.xfail(reason="the failover nodes are never refreshed", strict=True)
def test_client_fails_over_after_a_rolling_restart(create_cluster):
    check_client_fails_over(create_cluster, connects_before_restarts=True)

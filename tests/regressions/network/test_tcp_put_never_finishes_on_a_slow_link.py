"""A put over TCP restarts endlessly on a slow link, because its own chunks delay its pings.

Trigger: no fault. A client without a local node has a link of 300 kB/s, with the project's usual
queue of 256 KiB. Its object needs 12 s of that link, and the timeout is 60 s.

Cause: while a send waits, BulkClient::MakeStallCheck (src/client/connection/bulk_client.cc) calls
Connection::ProcessAvailableReplies on the session, whose SilenceDetector sends a ping. The ping
waits behind the upload for over 400 ms, so Connection::HandleSilence fails the session, although
the same node acknowledges the upload's bytes all the time. The node discards the uncommitted copy,
and the client starts again from byte 0 on another node. The timeout of the session never grows.
"""

import pytest

from network_faults import remove_last_node, set_link_rate
from transfer_loads import measure_call

LINK_SECONDS = 12
SLOW_LINK_RATE = 300_000
TIMEOUT = 60


def run_put(create_cluster, shape_network, bytes_per_second, **settings):
    cluster = create_cluster(4, ram="200MB", **settings)
    network = shape_network(cluster)
    client_host = remove_last_node(cluster)
    cluster.start()
    set_link_rate(network, [client_host], bytes_per_second)
    with network.enter_host(client_host):
        client = cluster.connect(shared_memory=False)
        payload = bytes(LINK_SECONDS * bytes_per_second)
        return measure_call(client.put, "snapshot", payload, timeout=TIMEOUT)[1]


@pytest.mark.xfail(reason="the session ignores the upload's progress")
@pytest.mark.tmpfs
def test_put_finishes_on_a_slow_link(create_cluster, shape_network):
    assert run_put(create_cluster, shape_network, SLOW_LINK_RATE) is None

"""In a broadcast, a reader waits for one piece from a slow holder that every other node has.

Trigger: the paths from one of the two holders are slow, but not silent. Six nodes read at once.

Cause: SwarmFetch::TransferPiece (src/transfer/relay/swarm_fetch.cc) abandons an overdue piece of a
relay, but waits for that of a holder without a limit (`if (peer.is_holder) co_await
outcome.Wait()`), also when another holder works. A piece has one path, so no duplicate is requested
either. The wait grows with the piece, which has 4 MiB in an object of 2 GB.
"""

import concurrent.futures

import pytest

from transfer_loads import measure_call, use_ethernet_packets

OBJECT_BYTES = 70_000_000
LINK_RATE = 50_000_000
SLOW_PATH_RATE = 25_000
MAX_SECONDS = 8


def measure_slowest_get(create_cluster, shape_network, reader_count):
    cluster = create_cluster(8, ram="200MB", shards=1)
    network = shape_network(cluster, link_rate=LINK_RATE)
    slow_holder = cluster.nodes[0]
    use_ethernet_packets(network, [slow_holder])
    cluster.start()
    info = network.connect(slow_holder).put("model", bytes(OBJECT_BYTES))
    nodes = [node for node in cluster.nodes if node not in cluster.get_holders(info)]
    network.limit_paths(*(([slow_holder], [node], SLOW_PATH_RATE) for node in nodes))

    def get_object(node):
        with network.enter_host(node):
            return measure_call(node.connect().get, "model", timeout=60)[0]

    with concurrent.futures.ThreadPoolExecutor(reader_count) as pool:
        return max(pool.map(get_object, nodes[:reader_count]))


@pytest.mark.xfail(reason="a holder's piece is never abandoned")
@pytest.mark.tmpfs
def test_broadcast_leaves_a_slow_holder(create_cluster, shape_network):
    assert measure_slowest_get(create_cluster, shape_network, reader_count=6) < MAX_SECONDS

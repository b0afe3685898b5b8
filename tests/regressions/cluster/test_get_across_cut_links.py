"""A node that reaches no holder reads through a peer that it does reach."""

import concurrent.futures

from network_faults import block_both_directions

VERSION_COUNT = 100
DATA = b"x" * 1000


def test_gets_skip_unreachable_peers(create_cluster, shape_network):
    cluster = create_cluster(6, rack_count=3, shards=1, ram="32MB", disk="32MB")
    network = shape_network(cluster)
    cluster.start()
    node = cluster.nodes[-1]
    holder, *unreachable_peers, _ = (peer for peer in cluster.nodes if peer.rack != node.rack)
    producer = network.connect(holder)
    producer.create_stream("data", tolerated_failures=0)
    names = [f"data/{index}" for index in range(VERSION_COUNT)]
    for name in names:
        assert cluster.get_holders(producer.put(name, DATA)) == [holder]
    reader = network.connect(node)
    block_both_directions(network, [node], [holder, *unreachable_peers])
    with concurrent.futures.ThreadPoolExecutor(VERSION_COUNT) as executor:
        results = executor.map(lambda name: bytes(reader.get(name, timeout=30).data), names)
        assert list(results) == [DATA] * VERSION_COUNT

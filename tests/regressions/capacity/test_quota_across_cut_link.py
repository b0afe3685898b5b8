"""The finished puts of a node that cannot reach the quota's leader stop counting against it."""

import threading
import time

from harness import capture_error
from network_faults import block_both_directions


def test_healthy_node_can_put(create_cluster, shape_network):
    cluster = create_cluster(4, shards=1)
    network = shape_network(cluster)
    cluster.start()
    time.sleep(2)  # Leadership moves to the preferred voter.
    (shard,) = cluster.get_status()["shards"]
    leader = cluster.get_node(shard["leader"])
    cut_node = next(node for node in cluster.nodes if node.name not in shard["voters"])
    healthy_client, cut_client = network.connect(leader), network.connect(cut_node)
    healthy_client.create_stream("state", keep_last=1, max_bytes=1_000_000)
    block_both_directions(network, [cut_node], [leader])
    stop_event = threading.Event()

    def run_rank(rank):
        with network.enter_host(cut_node):
            while not stop_event.wait(0.2):
                capture_error(cut_client.put, f"state/{rank}", bytes(30_000), timeout=30)

    threads = [threading.Thread(target=run_rank, args=(rank,)) for rank in range(2)]
    for thread in threads:
        thread.start()
    time.sleep(8)
    error = capture_error(healthy_client.put, "state/model", bytes(400_000), timeout=5)
    stop_event.set()
    for thread in threads:
        thread.join()
    assert error is None, f"{error}; problems: {cluster.get_status()['problems']}"

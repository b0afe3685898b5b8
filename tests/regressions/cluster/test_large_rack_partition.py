"""A rack that is cut off reports unavailable and not lost, even if it has most of the nodes."""

import contextlib
import time

import rostrum

PARTITION_SECONDS = 10


def test_get_in_partitioned_rack_is_not_lost(create_cluster, shape_network):
    cluster = create_cluster(0, rack_count=3, ram="16MB")
    for rack_index, node_count in enumerate((10, 1, 1)):
        for _ in range(node_count):
            cluster.add_node(f"r{rack_index}", start=False)
    network = shape_network(cluster)
    cluster.start()
    inside = [node for node in cluster.nodes if node.rack == "r0"]
    outside = [node for node in cluster.nodes if node.rack != "r0"]

    with network.enter_host(inside[0]):
        client = inside[0].connect()
        client.put("field/0", b"state")
        network.block_traffic(inside, outside)
        network.block_traffic(outside, inside)
        end_time = time.monotonic() + PARTITION_SECONDS
        while time.monotonic() < end_time:
            with contextlib.suppress(rostrum.UnavailableError):
                client.get("field/0", timeout=1)

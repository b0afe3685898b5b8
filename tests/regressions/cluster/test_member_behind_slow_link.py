"""A group's idle member takes over the backlog of one whose link is slow."""

import concurrent.futures
import threading

from network_faults import set_link_rate


# GroupBalancingTest.BurstLeavesAMemberWhoseSlowLinkIsUnmeasured limits the time.
def test_group_drains(create_cluster, shape_network):
    cluster = create_cluster(4, shards=1, ram="400MB")
    network = shape_network(cluster)
    leader_name = cluster.start().get_status()["shards"][0]["leader"]
    producer_node, *member_nodes = (node for node in cluster.nodes if node.name != leader_name)
    producer = network.connect(producer_node)
    producer.create_stream("frame", until_consumed=["analysis"])
    set_link_rate(network, member_nodes[:1], 8_000_000)
    stop_event = threading.Event()

    def consume_events(node, subscription):
        with network.enter_host(node):
            while not stop_event.is_set():
                if event := subscription.poll(0.5):
                    event.ack()

    def is_backlog_empty():
        return not producer.list_unacknowledged("frame/*", group="analysis").ranges

    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        try:
            for node in member_nodes:
                subscription = network.connect(node).subscribe("frame/*", group="analysis")
                pool.submit(consume_events, node, subscription)
            for index in range(40):
                producer.put(f"frame/{index % 8}", bytes(200_000))
            puts = [
                producer.put_async(f"frame/{index % 8}", bytes(8_000_000)) for index in range(32)
            ]
            cluster.wait_until(
                lambda: all(put.done() for put in puts) and is_backlog_empty(), 120, "the delivery"
            )
        finally:
            stop_event.set()

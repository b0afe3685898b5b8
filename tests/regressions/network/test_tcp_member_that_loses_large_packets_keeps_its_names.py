"""A TCP member whose link drops large packets keeps versions that it cannot download.

Its heartbeats and polls are small and pass, so its node takes it for a live member that is busy.
Only the links between nodes are probed with large packets, and the member's host has no node.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import rostrum
from network_faults import drop_large_packets, remove_last_node

pytestmark = pytest.mark.tmpfs

NAMES = [f"task/{index}" for index in range(32)]


@pytest.mark.xfail(reason="the member's heartbeats pass", raises=AssertionError)
def test_group_consumes_every_name_beside_a_faulty_member(create_cluster, shape_network):
    cluster = create_cluster(4, shards=1, failure_timeout="2s")
    network = shape_network(cluster)
    member_host = remove_last_node(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("task", until_consumed=["workers"])
    is_done = threading.Event()

    def subscribe(host, **options):
        with network.enter_host(host):
            return cluster.connect("n1", **options).subscribe("task/*", group="workers")

    def consume(host, subscription):
        with network.enter_host(host):  # A download opens its connections in this thread.
            while not is_done.is_set():
                with contextlib.suppress(rostrum.Error):
                    if event := subscription.poll(1):
                        event.ack()

    faulty_member = subscribe(member_host, shared_memory=False)
    healthy_member = subscribe(cluster.nodes[1])
    drop_large_packets(member_host)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(consume, member_host, faulty_member)
            for name in NAMES:
                producer.put(name, bytes(500_000))
            pool.submit(consume, cluster.nodes[1], healthy_member)
            deadline = time.monotonic() + 12
            while ranges := producer.list_unacknowledged("task/*", "workers").ranges:
                assert time.monotonic() < deadline, f"not consumed after 12 s: {ranges}"
                time.sleep(0.1)
        finally:
            is_done.set()

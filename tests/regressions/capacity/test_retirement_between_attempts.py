"""A get over TCP that has received bytes finishes although its version retires."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from network_faults import block_both_directions, remove_last_node, set_link_rate


@pytest.mark.parametrize(
    ("form", "link_rate"),
    [("array", 1e6), ("out", 1e6), ("out", 2e5)],
)
def test_small_get_survives_retirement(create_cluster, shape_network, form, link_rate):
    cluster = create_cluster(4)
    network = shape_network(cluster)
    client_host = remove_last_node(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("model", keep_last=1)
    array = np.frombuffer(os.urandom(1_100_000), "u1")
    producer.put("model", {"weights": array} if form == "array" else array)
    options = {"array": "weights"} if form == "array" else {"out": np.empty_like(array)}
    set_link_rate(network, [client_host], int(link_rate))
    with network.enter_host(client_host):
        reader = cluster.connect(shared_memory=False)

    def read_received_bytes():
        with network.enter_host(client_host):
            return int(Path("/proc/thread-self/net/dev").read_text().split("eth0:")[1].split()[0])

    def read_version():
        with network.enter_host(client_host):
            return reader.get("model", version=1, timeout=60, **options).data

    initial_bytes = read_received_bytes()
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(read_version)
        cluster.wait_until(lambda: read_received_bytes() > initial_bytes + 50_000)
        producer.put("model", b"next")
        assert np.array_equal(result.result(), array)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_lease_survives_the_failure_of_the_node(create_cluster, shape_network, fault):
    cluster = create_cluster(5, ram="128MB")
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("model", keep_last=1)
    data = os.urandom(40_000_000)
    holders = cluster.get_holders(producer.put("model", data))
    node = next(node for node in cluster.nodes if node not in holders)
    set_link_rate(network, [host], 4_000_000)
    with network.enter_host(host):
        reader = node.connect(shared_memory=False)
    buffer = bytearray(len(data))

    def read_version():
        with network.enter_host(host):
            reader.get("model", version=1, timeout=60, out=buffer)
        return buffer == data

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(read_version)
        cluster.wait_until(lambda: any(buffer[::50_000]))
        producer.put("model", b"next")
        getattr(node, fault)()
        block_both_directions(network, [host], holders[:1])
        # The first holder has had no request for longer than a lease lasts.
        cluster.wait_until(lambda: result.done() or buffer[::50_000].count(0) < 200)
        network.heal_partitions()
        block_both_directions(network, [host], holders[1:])
        assert result.result()


def test_get_survives_the_return_to_its_own_node(create_cluster, shape_network):
    cluster = create_cluster(5, ram="128MB")
    network = shape_network(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("model", keep_last=1)
    data = os.urandom(30_000_000)
    holders = cluster.get_holders(producer.put("model", data))
    node = next(node for node in cluster.nodes[1:] if node not in holders)
    reader = network.connect(node)
    set_link_rate(network, [node], 5_000_000)
    buffer = bytearray(len(data))

    def read_version():
        with network.enter_host(node):
            reader.get("model", version=1, timeout=60, out=buffer)
        return buffer == data

    node.freeze()  # The reader fails over, and downloads over TCP.
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(read_version)
        cluster.wait_until(lambda: any(buffer[::50_000]))
        producer.put("model", b"next")
        node.resume()
        assert result.result()


def test_get_without_bytes_skips_the_leased_attempts(create_cluster, shape_network):
    cluster = create_cluster(7, tolerated_failures=2)
    network = shape_network(cluster)
    host = remove_last_node(cluster)
    producer = network.connect(cluster.start().nodes[0])
    producer.create_stream("model", keep_last=1)
    data = os.urandom(1_000_000)
    holders = cluster.get_holders(producer.put("model", data))
    node = next(node for node in cluster.nodes if node not in holders)
    with network.enter_host(host):
        reader = node.connect(shared_memory=False)
    block_both_directions(network, [host], [other for other in cluster.nodes if other is not node])
    stop = threading.Event()

    def publish_models():
        with network.enter_host(cluster.nodes[0]):
            while not stop.wait(0.5):
                while node in cluster.get_holders(producer.put("model", data)):
                    pass  # The reader's node must not be a holder.

    with ThreadPoolExecutor(1) as pool:
        pool.submit(publish_models)
        try:
            with network.enter_host(host):
                start_time = time.monotonic()
                assert reader.get("model", timeout=60).data == data
                assert time.monotonic() - start_time < 12  # 5 s without those attempts.
        finally:
            stop.set()

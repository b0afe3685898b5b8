"""A get that has begun to read finishes although its version retires, also without free RAM."""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import make_environment, spawn_process
from network_faults import remove_last_node, set_link_rate
from payloads import sum_node_field

SIZE = 80_000_000


def test_get_beyond_the_ram_survives_retirement(create_cluster, shape_network):
    cluster = create_cluster(6, ram="32MB", disk="600MB")
    network = shape_network(cluster, link_rate="25MB")
    cluster.start()
    producer = network.connect(cluster.nodes[0])
    producer.create_stream("model", keep_last=1)
    data = os.urandom(SIZE)
    with network.enter_host(cluster.nodes[0]):
        holders = cluster.get_holders(producer.put("model", data))
    readers = [node for node in cluster.nodes if node not in holders][:3]
    buffers = [bytearray(SIZE) for _ in readers]

    def read_version(node, buffer):
        with network.enter_host(node):
            node.connect().get("model", version=1, timeout=60, out=buffer)
        return buffer == data

    def has_received_two_megabytes(buffer):
        return sum(map(bool, buffer[::100_000])) > 20

    with ThreadPoolExecutor(len(readers)) as pool:
        results = pool.map(read_version, readers, buffers)
        cluster.wait_until(lambda: all(map(has_received_two_megabytes, buffers)))
        producer.put("model", b"next")
        assert all(results)


def test_concurrent_gets_over_tcp_survive_retirement(create_cluster, shape_network):
    """The gets share the client's helper threads, so some request their ranges one at a time."""
    cluster = create_cluster(4, ram="64MB")
    network = shape_network(cluster, link_rate="25MB")
    client_host = remove_last_node(cluster)
    cluster.start()
    producer = network.connect(cluster.nodes[0])
    producer.create_stream("model", keep_last=1)
    data = os.urandom(SIZE // 2)
    names = ["model/0", "model/1"]
    for name in names:
        producer.put(name, data)
    with network.enter_host(client_host):
        reader = cluster.connect(shared_memory=False)
    buffers = [bytearray(len(data)) for _ in names]

    def read_version(name, buffer):
        with network.enter_host(client_host):
            reader.get(name, version=1, timeout=60, out=buffer)
        return buffer == data

    with ThreadPoolExecutor(len(names)) as pool:
        results = pool.map(read_version, names, buffers)
        cluster.wait_until(lambda: all(any(buffer[::100_000]) for buffer in buffers))
        for name in names:
            producer.put(name, b"next")
        assert all(results)


def test_paused_reader_does_not_keep_a_retired_copy(create_cluster, shape_network):
    cluster = create_cluster(4, ram="128MB", failure_timeout="2s")
    network = shape_network(cluster, link_rate="25MB")
    client_host = remove_last_node(cluster)
    cluster.start()
    producer = network.connect(cluster.nodes[0])
    producer.create_stream("model", keep_last=1)
    producer.put("model", bytes(SIZE))
    set_link_rate(network, [client_host], 2_000_000)

    def sum_field(field):
        with network.enter_host(cluster.nodes[0]):
            return sum_node_field(cluster.get_usage(), field)

    initial_sent_bytes = sum_field("sent_bytes")
    script = "import rostrum; rostrum.connect(shared_memory=False).get('model')"
    with network.enter_host(client_host):
        reader = spawn_process([sys.executable, "-c", script], env=make_environment(cluster.space))
    with reader:
        try:
            cluster.wait_until(lambda: sum_field("sent_bytes") > initial_sent_bytes)
            reader.send_signal(signal.SIGSTOP)
            producer.put("model", b"next")
            cluster.wait_until(lambda: sum_field("ram_used_bytes") < SIZE)
        finally:
            reader.kill()

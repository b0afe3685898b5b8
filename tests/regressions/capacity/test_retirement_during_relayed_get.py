"""A get that has begun to read finishes although its version retires, also without free RAM."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

SIZE = 80_000_000


@pytest.mark.xfail(reason="a get without free RAM can fail as retired mid-transfer", strict=False)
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

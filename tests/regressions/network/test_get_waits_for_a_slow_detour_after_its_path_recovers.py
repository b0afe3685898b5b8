"""After an outage of 1 s, a get returns to its direct path although a slow relay still delivers."""

import concurrent.futures
import time

import pytest

from transfer_loads import match_path, measure_call, replace_rules, use_ethernet_packets

OBJECT_BYTES = 70_000_000
RELAY_PATH_RATE = 25_000
TIMEOUT = 30
MAX_SECONDS = 10


def measure_get(create_cluster, shape_network):
    cluster = create_cluster(4, ram="200MB", shards=1)
    network = shape_network(cluster)
    use_ethernet_packets(network, cluster.nodes)
    info = network.connect(cluster.start().nodes[0]).put("snapshot", bytes(OBJECT_BYTES))
    holders = cluster.get_holders(info)
    relay, reader_node = (node for node in cluster.nodes if node not in holders)
    reader = network.connect(reader_node)
    network.limit_paths(*(([holder], [relay], RELAY_PATH_RATE) for holder in holders))
    paths = [match_path(holder, reader_node) for holder in holders]
    replace_rules(*(f"{path} meta length > 1000 drop" for path in paths))

    def get_object():
        with network.enter_host(reader_node):
            return measure_call(reader.get, "snapshot", timeout=TIMEOUT)

    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        get = pool.submit(get_object)
        time.sleep(1)
        replace_rules()
        return get.result()


@pytest.mark.tmpfs
def test_get_returns_to_its_direct_path(create_cluster, shape_network):
    seconds, error = measure_get(create_cluster, shape_network)
    assert seconds < MAX_SECONDS, f"the direct paths were healthy from 1 s on; {error}"

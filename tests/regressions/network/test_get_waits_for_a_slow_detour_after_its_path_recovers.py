"""After an outage of 1 s, a get waits for a slow relay and does not retry its healthy direct path.

Trigger: the paths from the holders to the reader drop packets for 1 s. The paths from the holders
to the only relay are slow, but not silent.

Cause: SourceSet::RetryDirectPaths (src/transfer/source_set.cc) measures the detours' progress by
ChunkQueue::stored_bytes, so it waits for a whole chunk of 1 MiB. Without a direct path,
SourceSet::ReviewPaths does not reach AddPathsIfLate either, so no other relay is tried.
"""

import concurrent.futures
import time

import pytest

from transfer_loads import match_path, measure_call, replace_rules, use_ethernet_packets

OBJECT_BYTES = 70_000_000
RELAY_PATH_RATE = 25_000
TIMEOUT = 30
MAX_SECONDS = 10


def measure_get(create_cluster, shape_network, relay_path_rate):
    cluster = create_cluster(4, ram="200MB", shards=1)
    network = shape_network(cluster)
    use_ethernet_packets(network, cluster.nodes)
    info = network.connect(cluster.start().nodes[0]).put("snapshot", bytes(OBJECT_BYTES))
    holders = cluster.get_holders(info)
    relay, reader_node = (node for node in cluster.nodes if node not in holders)
    reader = network.connect(reader_node)
    network.limit_paths(*(([holder], [relay], relay_path_rate) for holder in holders))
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


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_get_returns_to_its_direct_path(create_cluster, shape_network):
    seconds, error = measure_get(create_cluster, shape_network, RELAY_PATH_RATE)
    assert seconds < MAX_SECONDS, f"the direct paths were healthy from 1 s on; {error}"

"""A get finishes after short connection faults near its end.

Both holders answer 260 ms late, so the reader tries detours, which are silent. Near the end of the
transfer, one holder's connections are reset, and one connection of the other goes silent. The
window is about two chunks wide, so several readers try different points.
"""

import concurrent.futures
import os
import time

import pytest

from harness import run_program
from transfer_loads import match_path, measure_call, replace_rules

CHUNK_BYTES = 256 * 1024
OBJECT_BYTES = 16 * CHUNK_BYTES
READER_COUNT = 16
PATH_RATE = 10_000_000
MAX_ROUND_COUNT = 3
MATCH_CHUNKS = "oifname != core meta l4proto tcp meta length > 4000"
SET_RESET_FLAG = "@th,104,8 set 0x14"


def inject_connection_faults(first_holder, second_holder, relay, readers):
    holders = [first_holder, second_holder]
    rules = [f"{match_path(holder, relay)} meta length > 4000 drop" for holder in holders]
    sets = []
    for index, reader in enumerate(readers):
        reset_bytes = int((4.7 + 0.8 * index / len(readers)) * CHUNK_BYTES)
        silence_bytes = reset_bytes + int((1.3 + 0.25 * (index % 4)) * CHUNK_BYTES)
        first_path, second_path = (match_path(holder, reader) for holder in holders)
        sets.append(f"set {reader.name} {{ typeof tcp dport; size 1; flags dynamic; }}")
        rules += [
            f"{first_path} {MATCH_CHUNKS} quota over {reset_bytes} bytes {SET_RESET_FLAG}",
            f"{second_path} {MATCH_CHUNKS} quota over {silence_bytes} bytes "
            f"add @{reader.name} {{ tcp dport }}",
            f"{second_path} tcp dport @{reader.name} drop",
        ]
    replace_rules(*rules, sets=sets)


def list_stalled_gets(create_cluster, shape_network):
    """Return the errors of gets that began seconds after the last fault."""
    # The readers share a rack, so their only relay is the third node.
    cluster = create_cluster(3, rack_count=3, ram="200MB", shards=1)
    readers = [
        cluster.add_node(start=False, rack="readers", ram="32MB") for _ in range(READER_COUNT)
    ]
    *holders, relay = cluster.nodes[:3]
    network = shape_network(cluster)
    for holder in holders:
        with network.enter_host(holder):
            run_program("ip", "link", "set", "eth0", "gso_max_segs", 2)
    cluster.start()
    producer = network.connect(holders[0])
    subscription = network.connect(holders[1]).subscribe("snapshot/*")
    for name, size in [("first", 1), *((reader.name, OBJECT_BYTES) for reader in readers)]:
        producer.put(f"snapshot/{name}", os.urandom(size))
        subscription.poll(timeout=30)
    clients = {reader: network.connect(reader) for reader in readers}

    def get_object(reader, timeout):
        with network.enter_host(reader):
            return measure_call(clients[reader].get, f"snapshot/{reader.name}", timeout=timeout)[1]

    network.limit_paths(*(([holder], [node], PATH_RATE) for holder in holders for node in readers))
    inject_connection_faults(*holders, relay, readers)
    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as pool:
        for holder in holders:
            holder.freeze()
        first_gets = [pool.submit(get_object, reader, 5) for reader in readers]
        time.sleep(0.26)
        for holder in holders:
            holder.resume()
        time.sleep(1.5)
        replace_rules()
        network.limit_paths()
        concurrent.futures.wait(first_gets)
        errors = list(filter(None, pool.map(get_object, readers, [20] * READER_COUNT)))
    for node in cluster.nodes:
        node.kill()
    return errors


@pytest.mark.tmpfs
def test_version_is_readable_after_short_connection_faults(create_cluster, shape_network):
    for _ in range(MAX_ROUND_COUNT):
        errors = list_stalled_gets(create_cluster, shape_network)
        assert not errors, f"{len(errors)} of {READER_COUNT} nodes cannot read on a healthy network"

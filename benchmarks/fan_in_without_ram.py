#!/usr/bin/env python3
"""Times many readers of one object whose nodes have no RAM for it, behind rate-limited links.

It needs root, and tests/cluster on PYTHONPATH.
"""

import argparse
import contextlib
import itertools
import os
import tempfile
import time
from pathlib import Path

from harness import TEST_DIRECTORY, Cluster, Node, capture_error
from network_faults import read_link_sent_bytes, run_on_hosts, set_link_rate
from shaped_network import ShapedNetwork, enter_empty_network, open_shaped_network


def time_reads(
    network: ShapedNetwork, readers: list[Node], name: str, expected_data: bytes
) -> list[float]:
    """Read `name` on all `readers` at once, and return the sorted seconds."""
    clients = {node: network.connect(node) for node in readers}
    results = []
    start_time = time.monotonic()

    def read_object(node: Node) -> None:
        data = clients[node].get(name, timeout=120).data
        results.append((time.monotonic() - start_time, data))

    errors = run_on_hosts(network, readers, read_object)
    assert not errors, errors
    # Compared afterwards, because a comparison holds the interpreter's lock.
    assert all(bytes(data) == expected_data for _, data in results)
    return sorted(seconds for seconds, _ in results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=64)
    parser.add_argument("--size", type=int, default=25_000_000, help="bytes of the object")
    parser.add_argument("--link-rate", type=int, default=12_500_000, help="bytes per second")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        ram = str(int(1.6 * arguments.size))
        cluster = Cluster(
            Path(directory), arguments.readers + 2, rack_count=6, ram=ram, disk="16MB"
        )
        with open_shaped_network(cluster) as network, contextlib.closing(cluster):
            clients = {node: network.connect(node) for node in cluster.start().nodes}
            model = os.urandom(arguments.size)
            models = {}
            for index in range(arguments.rounds):
                info = clients[cluster.nodes[7 * index]].put(f"model/{index}", model)
                models[info.name] = cluster.get_holders(info)
            clients[cluster.nodes[0]].create_stream("snapshot", until_consumed=["training"])
            for node in itertools.cycle(cluster.nodes):
                name = f"snapshot/{node.name}"
                if capture_error(clients[node].put, name, bytes(1_000_000), timeout=3):
                    break
            set_link_rate(network, cluster.nodes, arguments.link_rate)
            for name, holders in models.items():
                initial_bytes = sum(map(read_link_sent_bytes, holders))
                readers = [node for node in cluster.nodes if node not in holders]
                times = time_reads(network, readers, name, model)
                sent_bytes = sum(map(read_link_sent_bytes, holders)) - initial_bytes
                print(
                    f"one copy {arguments.size / arguments.link_rate:.2f} s;"
                    f" half {times[len(times) // 2]:.2f} s, last {times[-1]:.2f} s;"
                    f" the holders sent {sent_bytes / arguments.size:.1f} copies"
                )


if __name__ == "__main__":
    main()

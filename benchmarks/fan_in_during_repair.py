#!/usr/bin/env python3
"""Times many readers of one object during a stall, a rack's silent failure and its repair.

Unconsumed snapshots have filled every node's RAM and spilled. The disks' rates are not limited.
It needs root, and tests/cluster on PYTHONPATH.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

from fan_in_without_ram import time_reads
from harness import TEST_DIRECTORY, Cluster
from network_faults import set_link_rate
from shaped_network import enter_empty_network, open_shaped_network

SNAPSHOT_BYTES = 1_000_000


def count_under_protected(cluster: Cluster, node_name: str) -> int:
    streams = cluster.get_status(node_name)["streams"]
    return sum(stream["under_protected"] for stream in streams.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=72)
    parser.add_argument("--racks", type=int, default=12)
    parser.add_argument("--size", type=int, default=25_000_000, help="bytes of the object")
    parser.add_argument("--link-rate", type=int, default=12_500_000, help="bytes per second")
    arguments = parser.parse_args()
    ram_bytes = int(1.6 * arguments.size)
    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        options = {"ram": str(ram_bytes), "disk": str(6 * ram_bytes)}
        cluster = Cluster(Path(directory), arguments.nodes, arguments.racks, **options)
        with open_shaped_network(cluster) as network, contextlib.closing(cluster):
            clients = {node: network.connect(node) for node in cluster.start().nodes}
            model = os.urandom(arguments.size)
            holders = {}
            # The last node's rack fails, with one of the two holders of the last two objects.
            for phase, index in [("stall", 0), ("failure", -1), ("repair", -1 - arguments.racks)]:
                info = clients[cluster.nodes[index]].put(f"model/{phase}", model)
                holders[phase] = cluster.get_holders(info)
            clients[cluster.nodes[0]].create_stream("snapshot", until_consumed=["training"])
            for _ in range(ram_bytes // SNAPSHOT_BYTES):
                for node, client in clients.items():
                    client.put_async(f"snapshot/{node.name}", os.urandom(SNAPSHOT_BYTES))
                for client in clients.values():
                    client.flush()
            set_link_rate(network, cluster.nodes, arguments.link_rate)
            failing = [node for node in cluster.nodes if node.rack == cluster.nodes[-1].rack]
            survivors = [node for node in cluster.nodes if node not in failing]

            def report_reads(phase: str) -> None:
                readers = [node for node in survivors if node not in holders[phase]][:64]
                times = time_reads(network, readers, f"model/{phase}", model)
                print(f"{phase}: last of {len(times)} reads {times[-1]:.2f} s", flush=True)

            print(f"one copy {arguments.size / arguments.link_rate:.2f} s")
            report_reads("stall")
            network.isolate_nodes(failing)
            for node in failing:
                node.freeze()
            report_reads("failure")
            cluster.wait_until(lambda: count_under_protected(cluster, survivors[0].name) > 0)
            report_reads("repair")
            remaining_count = count_under_protected(cluster, survivors[0].name)
            start_time = time.monotonic()
            clients[survivors[1]].put("model/next", model, timeout=120)
            seconds = time.monotonic() - start_time
            print(f"put {seconds:.2f} s, with {remaining_count} versions still to repair")


if __name__ == "__main__":
    main()

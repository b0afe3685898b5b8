#!/usr/bin/env python3
"""Times puts over one and several rate-limited adapters per node, and through an adapter's failure.

It needs root, and tests/cluster on PYTHONPATH.
"""

import argparse
import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path

from adapters import add_adapters, fail_adapter
from harness import TEST_DIRECTORY, Cluster
from shaped_network import enter_empty_network, open_shaped_network


def measure_puts(arguments: argparse.Namespace, adapter_count: int) -> float:
    """Print the time of each put, and return the median before the failure."""
    payload = os.urandom(arguments.size)
    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        ram = str(8 * arguments.size + 32_000_000)
        cluster = Cluster(Path(directory), 3, ram=ram, disk=ram)
        with open_shaped_network(cluster) as network, contextlib.closing(cluster):
            add_adapters(network, cluster.nodes, adapter_count, arguments.link_rate)
            client = network.connect(cluster.start().nodes[0])
            client.create_stream("snapshot", keep_last=1)

            def time_puts(label: str) -> float:
                times = []
                for _ in range(arguments.puts):
                    start_time = time.monotonic()
                    client.put("snapshot/0", payload)
                    times.append(time.monotonic() - start_time)
                print(f"{label}:", *(f"{seconds:.3f}" for seconds in times))
                return statistics.median(times)

            median = time_puts(f"{adapter_count} adapters")
            if adapter_count > 1:
                fail_adapter(cluster.nodes[0], 0)
                time_puts("after the first has failed")
            return median


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--adapters", type=int, default=4)
    parser.add_argument("--link-rate", type=int, default=50_000_000, help="bytes per second")
    parser.add_argument("--size", type=int, default=100_000_000, help="bytes per object")
    parser.add_argument("--puts", type=int, default=7)
    arguments = parser.parse_args()
    speedup = measure_puts(arguments, 1) / measure_puts(arguments, arguments.adapters)
    print(f"speedup {speedup:.2f}")


if __name__ == "__main__":
    main()

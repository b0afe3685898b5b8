#!/usr/bin/env python3
"""Times periodic puts to one consumer, when every path from the first producer is slow and long.

It needs root, and tests/cluster on PYTHONPATH.
"""

import argparse
import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rostrum
from harness import TEST_DIRECTORY, Cluster, run_program
from shaped_network import enter_empty_network, open_shaped_network

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
RELAY_COUNT = 8


def forward_packets(descriptor: int, delay_seconds: float) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([descriptor], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


@contextlib.contextmanager
def delay_packets(address: str, delay_seconds: float) -> Iterator[None]:
    """Delay the packets to `address` in the router, on which this thread must be."""
    with Path("/dev/net/tun").open("r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
        commands = (
            "link set delay up mtu 9000 txqueuelen 10000\n"
            "route add default dev delay table 50\n"
            "rule add priority 49 iif delay table main\n"
            f"rule add priority 50 to {address} table 50\n"
        )
        run_program("ip", "-batch", "-", input=commands)
        process = multiprocessing.get_context("fork").Process(
            target=forward_packets, args=(device.fileno(), delay_seconds)
        )
        process.start()
        try:
            yield
        finally:
            process.kill()


def measure_puts(
    producers: list[rostrum.Client], consumer: rostrum.Client, arguments: argparse.Namespace
) -> list[list[float]]:
    """Return the seconds from each put's due time to its acknowledgement, for each producer."""
    payload = os.urandom(arguments.size)
    consumer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = consumer.subscribe("snapshot/*", group="analysis")
    start_time = time.monotonic() + 1

    def put_snapshots(index: int) -> list[float]:
        seconds = []
        for burst in range(arguments.bursts):
            due_time = start_time + burst * arguments.period
            time.sleep(max(due_time - time.monotonic(), 0))
            producers[index].put(f"snapshot/{index}", payload, timeout=60)
            seconds.append(time.monotonic() - due_time)
        return seconds

    with ThreadPoolExecutor(len(producers)) as executor:
        results = executor.map(put_snapshots, range(len(producers)))
        for _ in range(arguments.bursts * len(producers)):
            event = subscription.poll(timeout=60)
            assert event is not None
            event.ack()
            del event
        return list(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--producers", type=int, default=3)
    parser.add_argument("--size", type=int, default=300_000_000, help="bytes per snapshot")
    parser.add_argument("--period", type=float, default=5, help="seconds")
    parser.add_argument("--bursts", type=int, default=5)
    parser.add_argument("--link-rate", type=int, default=240_000_000, help="bytes per second")
    parser.add_argument("--path-rate", type=int, default=40_000_000, help="bytes per second")
    parser.add_argument("--delay", type=float, default=0.08, help="seconds added to a round trip")
    parser.add_argument("--queue", type=int, default=4_000_000, help="bytes of each slow path")
    arguments = parser.parse_args()
    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        cluster = Cluster(Path(directory), 0, disk=str(12 * arguments.size))
        object_counts = (
            [2.5] * arguments.producers + [2 * arguments.producers + 1] + [0.2] * RELAY_COUNT
        )
        for object_count in object_counts:
            cluster.add_node(start=False, ram=str(int(object_count * arguments.size)))
        slow_node, *peers = cluster.nodes
        with (
            open_shaped_network(cluster, arguments.link_rate) as network,
            delay_packets(slow_node.options["listen"], arguments.delay),
            contextlib.closing(cluster),
        ):
            network.limit_paths(*(([slow_node], [peer], arguments.path_rate) for peer in peers))
            for class_id in range(2, 2 + len(peers)):
                queue = f"parent 1:{class_id:x} handle {class_id:x}: bfifo limit {arguments.queue}"
                run_program("tc", "qdisc", "replace", "dev", "core", *queue.split())
            nodes = cluster.start().nodes[: arguments.producers + 1]
            *producers, consumer = (network.connect(node) for node in nodes)
            for index, seconds in enumerate(measure_puts(producers, consumer, arguments)):
                print(f"producer {index}:", *(f"{value:.1f}" for value in seconds))
            relayed_bytes = sum(node["relayed_bytes"] for node in cluster.get_usage()["nodes"])
            print(
                f"relayed: {relayed_bytes / (arguments.bursts * arguments.size):.0%} of its bytes"
            )


if __name__ == "__main__":
    main()

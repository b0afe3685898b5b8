#!/usr/bin/env python3
"""Times a checkpoint whose writes cross the nodes' rate-limited links, and hand-offs beside one.

It needs root, and tests/cluster on PYTHONPATH.
"""

import argparse
import contextlib
import itertools
import os
import socketserver
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rostrum
from disk_faults import build_library
from harness import TEST_DIRECTORY, Cluster, run_program
from shaped_network import enter_empty_network, open_shaped_network


class SinkHandler(socketserver.StreamRequestHandler):
    """The server's side of one connection in checkpoint_links.c."""

    def handle(self) -> None:
        while header := self.rfile.read(8):
            self.rfile.read(int.from_bytes(header, sys.byteorder))
            self.wfile.write(b"\0")


class Sink(socketserver.ThreadingTCPServer):
    request_queue_size = 4096


@contextlib.contextmanager
def serve_writes(cluster: Cluster) -> Iterator[None]:
    """Make the nodes send their writes to the network's router, on which this thread must be."""
    source = Path(__file__).with_suffix(".c").read_text()
    library = build_library(cluster.directory, "checkpoint_links", source)
    route = run_program("ip", "route", "get", cluster.nodes[0].options["listen"]).stdout.split()
    address = route[route.index("src") + 1]
    with Sink((address, 0), SinkHandler) as sink:
        variables = [f"LD_PRELOAD={library}", f"CHECKPOINT_SINK_ADDRESS={address}"]
        variables.append(f"CHECKPOINT_SINK_PORT={sink.server_address[1]}")
        for node in cluster.nodes:
            node.command_prefix += ["env", *variables]
        threading.Thread(target=sink.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            sink.shutdown()


def time_call(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def measure_checkpoints(
    cluster: Cluster, clients: list[rostrum.Client], arguments: argparse.Namespace
) -> None:
    def put_objects(index: int) -> None:
        for number in range(arguments.objects):
            clients[index].put(f"field/{index}-{number}", os.urandom(arguments.size))

    numbers = itertools.count()

    def write_checkpoint() -> None:
        with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
            cluster.run_cli("checkpoint", Path(directory, "checkpoint"), "--stream=field")

    payload = os.urandom(arguments.hand_off_size)

    def time_hand_off() -> float:
        time.sleep(2 * arguments.hand_off_size / arguments.link_rate)
        start_time = time.monotonic()
        version = clients[0].put("snapshot/0", payload, step=next(numbers)).version
        clients[1].get("snapshot/0", version=version)
        return time.monotonic() - start_time

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(put_objects, range(len(clients))))
        limit_seconds = arguments.objects * arguments.size / arguments.link_rate
        shares = [limit_seconds / time_call(write_checkpoint) for _ in range(3)]
        print("share of the links' sum:", *(f"{share:.0%}" for share in shares))

        clients[0].create_stream("snapshot", keep_last=1)
        with clients[1].subscribe(["snapshot/*"]):
            idle_seconds = statistics.median(time_hand_off() for _ in range(5))
            checkpoint = executor.submit(write_checkpoint)
            ratios = []
            while not checkpoint.done():
                ratios.append(time_hand_off() / idle_seconds)
            checkpoint.result()
        print(f"hand-offs over {idle_seconds:.2f} s:", *(f"{ratio:.2f}" for ratio in ratios))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--link-rate", type=int, default=5_000_000, help="bytes per second")
    parser.add_argument("--size", type=int, default=2_000_000, help="bytes per object")
    parser.add_argument("--objects", type=int, default=25, help="of each node")
    parser.add_argument("--hand-off-size", type=int, default=2_000_000, help="bytes")
    arguments = parser.parse_args()
    ram_bytes = 3 * arguments.objects * arguments.size + 4 * arguments.hand_off_size
    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        cluster = Cluster(
            Path(directory), arguments.nodes, ram=str(ram_bytes), disk=str(3 * ram_bytes)
        )
        with (
            open_shaped_network(cluster, arguments.link_rate) as network,
            serve_writes(cluster),
            contextlib.closing(cluster),
        ):
            clients = [network.connect(node) for node in cluster.start().nodes]
            measure_checkpoints(cluster, clients, arguments)


if __name__ == "__main__":
    main()

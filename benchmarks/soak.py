#!/usr/bin/env python3
"""Runs put, acknowledge and retire cycles while nodes fail and return, and samples resource use.

Failures alternate between a freeze and a kill, and last until the node is dead and repaired. The
nodes of rack r0 host the clients and never fail, so a restart cannot hide their leaks.
"""

import concurrent.futures
import hashlib
import itertools
import random
import signal
import statistics
import subprocess
import threading
import time
from pathlib import Path

import rostrum
from control_plane import read_process_status
from local_space import (
    LocalSpace,
    create_argument_parser,
    create_local_space,
    list_dead_nodes,
    list_rack,
)

NAMES_PER_CLIENT = 16
PUT_INTERVAL_SECONDS = 0.005
FAILURES_PER_SAMPLE = 6
# Every eighth version is too large to travel inline.
VERSION_SIZES = [100_000] + [1000] * 7


def generate_payload(name: str, version: int) -> bytes:
    size = VERSION_SIZES[version % len(VERSION_SIZES)]
    return hashlib.shake_128(f"{name}@{version}".encode()).digest(size)


def run_cycles(
    space: LocalSpace, node_name: str, latencies: list[float], stopped: threading.Event
) -> None:
    """Append the time from each put to its verified delivery to `latencies`."""
    names = [f"soak/{node_name}/{index}" for index in range(NAMES_PER_CLIENT)]
    client = rostrum.connect(space.path, node=node_name)
    client.create_stream("soak", until_consumed=["consumers"])
    with client, client.subscribe([f"soak/{node_name}/*"], group="consumers") as subscription:
        for version in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count(1)):
            for name in names:
                payload = generate_payload(name, version)
                start_time = time.monotonic()
                client.put(name, payload)
                event = subscription.poll(60)
                if not event or not event.object or bytes(event.object.data) != payload:
                    raise RuntimeError(f"expected version {version} of {name}, but got {event}")
                latencies.append(time.monotonic() - start_time)
                event.ack()
                time.sleep(max(0, start_time + PUT_INTERVAL_SECONDS - time.monotonic()))


def fail_and_restore_node(space: LocalSpace, node_name: str, is_freeze: bool) -> None:
    space.signal_nodes([node_name], signal.SIGSTOP if is_freeze else signal.SIGKILL)
    space.wait_for_status(
        lambda status: list_dead_nodes(status) == {node_name} and len(status["problems"]) == 1,
        "--node=n0",
    )
    if is_freeze:
        space.signal_nodes([node_name], signal.SIGCONT)
    else:
        space.start()
    space.wait_for_status(lambda status: not status["problems"], "--node=n0")


def format_sample(space: LocalSpace, node_names: set[str], latencies: list[float]) -> str:
    pids = [space.read_pid(name) for name in node_names]
    private_megabytes = sum(read_process_status(pid)["RssAnon"] for pid in pids) * 1024 / 1e6
    descriptor_count = sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in pids)
    # Files that vanish meanwhile make du fail, but it still prints the total.
    disk_usage = subprocess.run(["du", "-sm", space.path.parent], capture_output=True, check=False)
    status = space.wait_for_status(lambda _: True, "--node=n0")
    voter_count = sum(len(node_names & set(shard["voters"])) for shard in status["shards"])
    percentiles = statistics.quantiles(latencies, n=100)
    return (
        f"cycles {len(latencies)}  p50 {percentiles[49] * 1e3:.2f} ms  "
        f"p99 {percentiles[98] * 1e3:.1f} ms  max {max(latencies):.2f} s  "
        f"rack r0: {private_megabytes:.1f} MB private, {descriptor_count} descriptors, "
        f"{voter_count} shard voters  "
        f"all disks: {int(disk_usage.stdout.split()[0])} MiB"
    )


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=16, racks=4)
    parser.add_argument("--minutes", type=float, default=45)
    parser.add_argument("--failures", type=int, default=90)
    arguments = parser.parse_args()
    with (
        create_local_space(arguments, "--ram=32MB", "--disk=64MB") as space,
        concurrent.futures.ThreadPoolExecutor(arguments.nodes) as executor,
    ):
        space.start()
        stable_names = list_rack(space.wait_for_status(lambda _: True), "r0")
        other_names = sorted({f"n{index}" for index in range(arguments.nodes)} - stable_names)
        latencies: list[float] = []
        stopped = threading.Event()
        clients = [
            executor.submit(run_cycles, space, name, latencies, stopped) for name in stable_names
        ]
        start_time = time.monotonic()
        try:
            for count, name in enumerate(
                random.Random(1).choices(other_names, k=arguments.failures), 1
            ):
                fail_and_restore_node(space, name, is_freeze=count % 2 == 1)
                due_time = start_time + 60 * arguments.minutes * count / arguments.failures
                for client in concurrent.futures.wait(clients, due_time - time.monotonic()).done:
                    client.result()
                if count % FAILURES_PER_SAMPLE == 0:
                    sample = format_sample(space, stable_names, latencies.copy())
                    latencies.clear()
                    print(
                        f"{time.monotonic() - start_time:5.0f} s  failures {count}  {sample}",
                        flush=True,
                    )
        finally:
            stopped.set()


if __name__ == "__main__":
    main()

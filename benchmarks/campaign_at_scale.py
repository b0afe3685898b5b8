#!/usr/bin/env python3
"""Runs the campaign on a large local space that holds a million other live versions.

A shard leader fails silently during the run, and later the whole rack of another. Their ranks keep
running, and fail over to other nodes. Afterwards every preloaded version is read and compared.
"""

import concurrent.futures
import functools
import hashlib
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import rostrum
from local_space import (
    LocalSpace,
    Status,
    create_argument_parser,
    create_local_space,
    list_dead_nodes,
    list_rack,
    report_values,
)

CAMPAIGN_OPTIONS = [
    "--simulation-ranks=600",
    "--analysis-ranks=200",
    "--training-ranks=64",
    "--period=5s",
    "--periods=12",
    "--snapshot-size=1MB",
    "--reduced-size=10kB",
    "--model-size=100kB",
]
PRELOADED_VERSION_BYTES = 1000
PRELOAD_PROCESS_COUNT = 16
NAMES_PER_NODE = 32
HISTORY_CHECKER = Path(__file__).resolve().parents[1] / "scripts" / "check_history.py"
OBSERVER_NAME = "n0"  # Answers every status request, so its rack does not fail.


def generate_payload(name: str, version: int) -> bytes:
    return hashlib.shake_128(f"{name}@{version}".encode()).digest(PRELOADED_VERSION_BYTES)


def put_versions(space_path: Path, version_count: int, node_index: int) -> None:
    names = [f"preloaded/{node_index}/{index}" for index in range(NAMES_PER_NODE)]
    with rostrum.connect(space_path, node=f"n{node_index}") as client:
        for version in range(1, version_count + 1):
            for put in [client.put_async(name, generate_payload(name, version)) for name in names]:
                put.result()


def check_versions(
    space_path: Path, version_count: int, readers: list[str], node_index: int
) -> None:
    client = rostrum.connect(space_path, node=readers[node_index % len(readers)])
    with client, client.subscribe([f"preloaded/{node_index}/*"]) as subscription:
        for _ in range(version_count * NAMES_PER_NODE):
            event = subscription.poll(60)
            data = event and event.object and event.object.data
            if not data or data != generate_payload(event.name, event.version):
                raise RuntimeError(f"a version from node {node_index} is missing or wrong: {event}")


def run_for_each_node(label: str, function: Callable[[int], None], node_count: int) -> None:
    start_time = time.monotonic()
    with concurrent.futures.ProcessPoolExecutor(PRELOAD_PROCESS_COUNT) as executor:
        list(executor.map(function, range(node_count)))
    report_values(label, [time.monotonic() - start_time])


def wait_for_status(space: LocalSpace, condition: Callable[[Status], bool]) -> Status:
    return space.wait_for_status(
        lambda status: all(shard["leader"] for shard in status["shards"]) and condition(status),
        f"--node={OBSERVER_NAME}",
    )


def fail_shard_leader(space: LocalSpace, with_rack: bool) -> set[str]:
    """Freeze a shard leader or its rack, wait for the repair, and return the frozen nodes."""
    status = wait_for_status(space, lambda _: True)
    racks = {node["name"]: node["rack"] for node in status["nodes"]}
    leaders = [shard["leader"] for shard in status["shards"]]
    leader = next(name for name in leaders if racks[name] != racks[OBSERVER_NAME])
    names = list_rack(status, racks[leader]) if with_rack else {leader}
    start_time = time.monotonic()
    space.signal_nodes(names, signal.SIGSTOP)
    status = wait_for_status(
        space,
        lambda status: (
            list_dead_nodes(status) >= names and not status["versions"]["under_protected"]
        ),
    )
    report_values(
        f"protection restored after {len(names)} failed (s)", [time.monotonic() - start_time]
    )
    print(f"versions: {status['versions']}")
    return names


def run_campaign(space: LocalSpace) -> set[str]:
    """Return the nodes that were frozen."""
    frozen_names: set[str] = set()
    history_directory = space.path.parent / "history"
    command = space.build_command(
        "bench", "campaign", *CAMPAIGN_OPTIONS, f"--history-dir={history_directory}"
    )
    with subprocess.Popen(command) as campaign:
        try:
            # The first model follows the first burst.
            wait_for_status(
                space,
                lambda status: any(
                    "model" in name and stream["live"] for name, stream in status["streams"].items()
                ),
            )
            for with_rack in (False, True):
                time.sleep(12)
                frozen_names |= fail_shard_leader(space, with_rack)
            if campaign.wait() != 0:
                sys.exit("the campaign failed")
        finally:
            campaign.terminate()
    subprocess.run([sys.executable, HISTORY_CHECKER, history_directory], check=True)
    return frozen_names


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--versions-per-name", type=int, default=32)
    arguments = parser.parse_args()
    with create_local_space(arguments, "--ram=24MB", "--disk=16MB") as space:
        report_values("up (s)", [space.start()])
        preload = functools.partial(put_versions, space.path, arguments.versions_per_name)
        run_for_each_node("preload (s)", preload, arguments.nodes)
        frozen_names = run_campaign(space)
        print(f"false deaths: {sorted(space.list_declared_deaths() - frozen_names)}")
        readers = sorted({f"n{index}" for index in range(arguments.nodes)} - frozen_names)
        check = functools.partial(check_versions, space.path, arguments.versions_per_name, readers)
        run_for_each_node("every preloaded version compared (s)", check, arguments.nodes)


if __name__ == "__main__":
    main()

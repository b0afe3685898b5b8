"""Compares lineage with replicas for a large output of a small input.

The input is the positions of 4,000 atoms (48 kB), and the output is their distance matrix (64 MB).
The program starts its own space, and freezes the node that holds the outputs.
"""

import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

import rostrum

ATOM_COUNT = 4000
ROUND_COUNT = 5
PARAMETERS = {"box_length": 40.0}
Array = NDArray[np.float32]


def compute_distances(inputs: list[rostrum.Object], parameters: dict[str, Any]) -> Array:
    """Return the minimum-image distances. Each operation is correctly rounded, so deterministic."""
    box_length = np.float32(parameters["box_length"])
    squares = np.zeros((ATOM_COUNT, ATOM_COUNT), np.float32)
    for coordinates in inputs[0].data.T:
        offsets = np.abs(coordinates[:, None] - coordinates)
        squares += np.square(np.minimum(offsets, box_length - offsets))
    np.sqrt(squares, out=squares)
    return squares


def run_rostrum(*arguments: str) -> str:
    return subprocess.check_output(["rostrum", *arguments], text=True)


def list_nodes() -> dict[str, dict[str, Any]]:
    status = json.loads(run_rostrum("status", "--json", "--node=n0"))
    return {node["name"]: node for node in status["nodes"]}


def sum_usage() -> NDArray[np.int64]:
    usage = [[node["sent_bytes"], node["ram_used_bytes"]] for node in list_nodes().values()]
    return np.array(np.sum(usage, axis=0))


def put_frame(producer: rostrum.Client, protection: str) -> tuple[rostrum.VersionInfo, float]:
    """Put new positions and their distances. Return the latter's info and put time."""
    positions = np.random.default_rng().uniform(0, PARAMETERS["box_length"], (ATOM_COUNT, 3))
    source = producer.put("positions", positions.astype(np.float32))
    distances = compute_distances([producer.get("positions", source.version)], PARAMETERS)
    lineage = rostrum.Lineage(
        "distances", [("positions", source.version)], PARAMETERS, single_replica=True
    )
    start_time = time.monotonic()
    info = producer.put(
        f"distances/{protection}", distances, lineage=lineage if protection == "lineage" else None
    )
    return info, time.monotonic() - start_time


def measure_puts(producer: rostrum.Client) -> None:
    samples: dict[str, list[tuple[float, ...]]] = {"replicas": [], "lineage": []}
    for _ in range(ROUND_COUNT):
        for protection, rows in samples.items():
            usage_before = sum_usage()
            info, seconds = put_frame(producer, protection)
            if info.protection != protection:
                raise RuntimeError(f"{info.name} is protected by {info.protection}")
            rows.append((seconds, *(sum_usage() - usage_before)))
    for protection, rows in samples.items():
        seconds, sent_bytes, ram_bytes = map(statistics.median, zip(*rows, strict=True))
        print(
            f"{protection}: put {seconds * 1e3:.1f} ms (worst {max(rows)[0] * 1e3:.1f} ms), "
            f"network {sent_bytes / 1e6:.2f} MB, RAM {ram_bytes / 1e6:.1f} MB"
        )


def measure_recovery(consumer: rostrum.Client) -> None:
    start_time = time.monotonic()
    expected = compute_distances([consumer.get("positions")], PARAMETERS)
    print(f"recipe run time: {time.monotonic() - start_time:.2f} s")
    holder_pid = list_nodes()["n3"]["pid"]
    os.kill(holder_pid, signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        consumer.get("distances/replicas", copy=False)
        print(f"replicas: readable after {time.monotonic() - start_time:.2f} s")
        while consumer.stat("distances/lineage").replicas:
            time.sleep(0.01)
        print(f"the holder is declared dead after {time.monotonic() - start_time:.2f} s")
        latest_version = consumer.stat("distances/lineage").version
        for version in range(latest_version - ROUND_COUNT, latest_version + 1):
            regenerated = consumer.get("distances/lineage", version, copy=False)
            print(f"lineage: version {version} after {time.monotonic() - start_time:.2f} s")
        np.testing.assert_array_equal(regenerated.data, expected)
    finally:
        os.kill(holder_pid, signal.SIGCONT)


def compare_protections() -> None:
    with (
        rostrum.connect(node="n0") as consumer,
        rostrum.connect(node="n1") as first_worker,
        rostrum.connect(node="n2") as second_worker,
        rostrum.connect(node="n3") as producer,
    ):
        for worker in (first_worker, second_worker):
            worker.register_recipe("distances", compute_distances)
        # Outputs take replicas until a worker has reproduced one.
        while (info := put_frame(producer, "lineage")[0]).protection != "lineage":
            producer.retire(info.name, info.version)
        measure_puts(producer)
        measure_recovery(consumer)


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        os.environ["ROSTRUM_SPACE"] = f"{directory}/space"
        run_rostrum("up", "--nodes=4", "--ram=1500MB", f"--data-dir={directory}/data")
        try:
            compare_protections()
        finally:
            run_rostrum("down", "--discard")


if __name__ == "__main__":
    main()

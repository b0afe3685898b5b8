"""Prints the figures by which releases are compared, using only what every release has.

It measures the release of --executable, whose Python package must be on PYTHONPATH.
"""

import argparse
import json
import os
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import rostrum
from local_space import create_argument_parser, create_local_space

HANDOFF_OPTIONS = {
    "4KiB": "--period 10ms --periods 300",
    "1MB": "--period 10ms --periods 300",
    "30MB": "--period 50ms --periods 60",
    "300MB": "--period 500ms --periods 12",
}
CAMPAIGN_OPTIONS = "--period 2s --periods 7 --size-spread 0.3 --busy-ranks 1 --busy-factor 3"
WRITER_COUNT = 16
PUTS_PER_WRITER = 10_000
NAMES_PER_WRITER = 64


def run_benchmark(executable: Path, options: str) -> dict[str, Any]:
    command = [str(executable), "bench", *options.split(), "--json"]
    return json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))


def format_steady_state(report: dict[str, Any]) -> str:
    times = report["steady_handoff_seconds"]
    return (
        f"p50 {1e3 * times['p50']:.2f} ms, p99 {1e3 * times['p99']:.2f} ms,"
        f" {report['cpu_seconds_per_gb']:.2f} CPU-s/GB"
    )


def put_small_objects(space_path: Path, node: str, writer_index: int) -> tuple[float, float]:
    """Return the times at which the first put began and the last was acknowledged."""
    names = [f"small/{writer_index}-{index}" for index in range(NAMES_PER_WRITER)]
    payloads = [os.urandom(1024) for _ in range(PUTS_PER_WRITER)]
    with rostrum.connect(space_path, node) as client:
        start_time = time.monotonic()
        futures = [
            client.put_async(names[index % len(names)], payload)
            for index, payload in enumerate(payloads)
        ]
        for future in futures:
            future.result()
        end_time = time.monotonic()
        for index in range(PUTS_PER_WRITER - len(names), PUTS_PER_WRITER):
            assert bytes(client.get(names[index % len(names)]).data) == payloads[index]
    return start_time, end_time


def measure_put_rate(arguments: argparse.Namespace) -> float:
    with (
        create_local_space(arguments, "--ram=256MB") as space,
        ProcessPoolExecutor(WRITER_COUNT) as pool,
    ):
        space.start()
        space.run_command("stream", "create", "small", "--keep-last=1")
        futures = [
            pool.submit(put_small_objects, space.path, f"n{index % arguments.nodes}", index)
            for index in range(WRITER_COUNT)
        ]
        start_times, end_times = zip(*(future.result() for future in futures), strict=True)
    return WRITER_COUNT * PUTS_PER_WRITER / (max(end_times) - min(start_times))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=8, racks=4)
    arguments = parser.parse_args()
    for size, options in HANDOFF_OPTIONS.items():
        report = run_benchmark(arguments.executable, f"handoff --nodes 3 --size {size} {options}")
        print(f"{size}: {format_steady_state(report)}", flush=True)
    report = run_benchmark(arguments.executable, f"campaign {CAMPAIGN_OPTIONS}")
    print(f"campaign: {format_steady_state(report)}", flush=True)
    fault_options = "--fault silent-node --fault-period 5"
    report = run_benchmark(arguments.executable, f"campaign {CAMPAIGN_OPTIONS} {fault_options}")
    print(f"silent failure: worst {report['worst_failure_handoff_seconds']:.3f} s", flush=True)
    print(f"Python put_async: {measure_put_rate(arguments):.0f} puts/s")


if __name__ == "__main__":
    main()

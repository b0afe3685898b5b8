"""Measure the hand-off of NumPy arrays through several systems, in alternating rounds.

A system may be followed by environment variables, as in rostrum,ROSTRUM_CONNECTIONS=8. Each
measurement runs in a network namespace that has only a loopback interface.
"""

import argparse
import collections
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from handoff.cases import CASES

SYSTEMS = ["rostrum", "sst", "mooncake", "ray", "valkey", "files", "tcp"]
MEASUREMENT_TIMEOUT_SECONDS = 140
# Keeps glibc from returning freed memory, so that no peer pays for page faults on each object.
ALLOCATOR_SETTINGS = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(1 << 40)}

# Values by case, system and metric, one per round.
Results = dict[str, dict[str, dict[str, list[float]]]]


def make_namespace_command(link_rate: str | None) -> list[str]:
    steps = ["ip link set lo up", "echo reno > /proc/sys/net/ipv4/tcp_congestion_control"]
    if link_rate:
        steps.append('tc qdisc add dev lo root tbf rate "$0" burst 512kb latency 20ms')
    timeout = ["timeout", "--signal=KILL", str(MEASUREMENT_TIMEOUT_SECONDS)]
    namespaces = ["--map-root-user", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
    script = "; ".join([*steps, 'exec "$@"'])
    return [*timeout, "unshare", *namespaces, "sh", "-ec", script, link_rate or "sh"]


def run_measurement(variant: str, case: str, link_rate: str | None) -> dict[str, float]:
    system, *settings = variant.split(",")
    environment = os.environ | ALLOCATOR_SETTINGS | dict(item.split("=", 1) for item in settings)
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "handoff.measurement", system, case, directory]
        process = subprocess.run(
            make_namespace_command(link_rate) + command,
            cwd=Path(__file__).parents[1],
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
            check=False,
        )
        if process.returncode != 0:
            sys.exit(f"{process.stdout[-4000:]}\n{variant} {case}: exit code {process.returncode}")
        return json.loads(Path(directory, "summary.json").read_text())


def print_case(case: str, results: dict[str, dict[str, list[float]]]) -> None:
    """Print each metric's median and range over the rounds."""
    width = max(map(len, results))
    for variant, metrics in results.items():
        columns = [
            f"{metric} {statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})"
            for metric, values in metrics.items()
        ]
        print(f"{case:9} {variant:{width}} ", "  ".join(columns), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m handoff", description=__doc__)
    parser.add_argument("--systems", nargs="+", default=SYSTEMS, metavar="SYSTEM")
    parser.add_argument("--cases", nargs="+", default=list(CASES), choices=CASES)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--link-rate", help="limit of the loopback interface, such as 10gbit")
    parser.add_argument("--json", type=Path, help="file that receives every round's figures")
    arguments = parser.parse_args()

    results: Results = {}
    for case in arguments.cases:
        results[case] = {variant: collections.defaultdict(list) for variant in arguments.systems}
        for variant in arguments.systems * arguments.rounds:
            for metric, value in run_measurement(variant, case, arguments.link_rate).items():
                results[case][variant][metric].append(float(f"{value:.4g}"))
        print_case(case, results[case])
        if arguments.json:
            arguments.json.write_text(json.dumps(results) + "\n")


main()

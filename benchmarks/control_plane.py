#!/usr/bin/env python3
"""Measures the control plane of a local space with default settings.

It reports the time of `up`, the cost of an idle node, the time of `status`, how fast a silent node
and a silent rack are detected, and the times of `down` and of a cold start.
"""

import argparse
import collections
import datetime
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

# A node closes a connection after at most 60 s without a message.
CONNECTION_EXPIRY_SECONDS = 62
IDLE_SAMPLE_SECONDS = 10

Status = dict[str, Any]


class Space:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory

    def run_command(self, *arguments: str) -> str:
        command = [self.executable, *arguments, f"--space={self.directory / 'space'}"]
        return subprocess.run(command, stdout=subprocess.PIPE, check=True, text=True).stdout

    def time_command(self, *arguments: str) -> float:
        start_time = time.monotonic()
        self.run_command(*arguments)
        return time.monotonic() - start_time

    def wait_for_status(self, condition: Callable[[Status], bool]) -> Status:
        deadline = time.monotonic() + 60
        while not condition(status := json.loads(self.run_command("status", "--json"))):
            if time.monotonic() > deadline:
                raise TimeoutError(status["problems"][:10])
            time.sleep(0.5)
        return status

    def read_pids(self) -> dict[str, int]:
        paths = (self.directory / "space" / "contacts").iterdir()
        return {path.name: json.loads(path.read_text())["pid"] for path in paths}

    def find_log_delays(self, text: str, start_time: float) -> list[float]:
        """Return, for each node that logged `text` after `start_time`, the seconds until it did."""
        delays = []
        for path in (self.directory / "space" / "logs").iterdir():
            timestamps = re.findall(rf"^\[(.*?)\].*{re.escape(text)}", path.read_text(), re.M)
            times = [datetime.datetime.fromisoformat(stamp).timestamp() for stamp in timestamps]
            delays += [log_time - start_time for log_time in times if log_time > start_time][:1]
        return delays


def report(label: str, values: Iterable[float]) -> None:
    ordered = sorted(values)
    median = statistics.median(ordered)
    print(f"{label:<44} median {median:9.3f}  max {ordered[-1]:9.3f}  n {len(ordered)}", flush=True)


def read_cpu_seconds(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_process_status(pid: int) -> dict[str, int]:
    fields = re.findall(r"^(\w+):\s+(\d+)", Path(f"/proc/{pid}/status").read_text(), re.M)
    return {name: int(value) for name, value in fields}


def read_tcp_counters() -> tuple[collections.Counter[int], collections.Counter[int]]:
    """Return the number of connections, and of data segments sent on them, by pid."""
    output = subprocess.run(["ss", "-HOtinp"], capture_output=True, check=True, text=True).stdout
    connection_counts: collections.Counter[int] = collections.Counter()
    segment_counts: collections.Counter[int] = collections.Counter()
    for pid, segment_count in re.findall(r"pid=(\d+).* data_segs_out:(\d+)", output):
        connection_counts[int(pid)] += 1
        segment_counts[int(pid)] += int(segment_count)
    return connection_counts, segment_counts


def measure_idle_nodes(pids: list[int]) -> None:
    segment_start_time = time.monotonic()
    _, initial_segment_counts = read_tcp_counters()
    cpu_samples = [(pid, read_cpu_seconds(pid), time.monotonic()) for pid in pids]
    time.sleep(IDLE_SAMPLE_SECONDS)
    report(
        "idle CPU (% of a core)",
        (
            100 * (read_cpu_seconds(pid) - cpu) / (time.monotonic() - start)
            for pid, cpu, start in cpu_samples
        ),
    )
    duration = time.monotonic() - segment_start_time
    connection_counts, segment_counts = read_tcp_counters()
    segment_counts -= initial_segment_counts
    report("idle messages sent per second", (segment_counts[pid] / duration for pid in pids))
    report("idle TCP connections", (connection_counts[pid] for pid in pids))
    statuses = [read_process_status(pid) for pid in pids]
    report("idle threads", (status["Threads"] for status in statuses))
    report(
        "idle RSS beyond the arena (MB)",
        ((status["RssAnon"] + status["RssFile"]) * 1024 / 1e6 for status in statuses),
    )
    report("  of which private (MB)", (status["RssAnon"] * 1024 / 1e6 for status in statuses))


def list_nodes(status: Status, state: str) -> set[str]:
    return {node["name"] for node in status["nodes"] if node["state"] == state}


def measure_silent_failure(space: Space, label: str, names: set[str]) -> None:
    initial_status = space.wait_for_status(lambda status: not status["problems"])
    pids = space.read_pids()
    start_time = time.time()
    for name in names:
        os.kill(pids[name], signal.SIGSTOP)
    time.sleep(6)
    space.wait_for_status(lambda status: list_nodes(status, "dead") == names)
    report(
        f"{label}: suspected by each node (s)",
        space.find_log_delays(f"] {len(names)} nodes are suspect", start_time),
    )
    report(f"{label}: declared dead (s)", space.find_log_delays("declaring node", start_time))

    resume_time = time.time()
    for name in names:
        os.kill(pids[name], signal.SIGCONT)
    status = space.wait_for_status(lambda status: not status["problems"])
    report(f"{label}: rejoined (s)", space.find_log_delays("joined the space", resume_time))
    false_deaths = [
        after["name"]
        for before, after in zip(initial_status["nodes"], status["nodes"], strict=True)
        if after["incarnation"] != before["incarnation"] and after["name"] not in names
    ]
    print(f"{label}: false deaths: {false_deaths}")


def measure_space(space: Space, arguments: argparse.Namespace) -> None:
    up_command = ["up", f"--nodes={arguments.nodes}", f"--racks={arguments.racks}"]
    up_command += ["--ram=16MB", "--disk=16MB", f"--data-dir={space.directory / 'data'}"]
    report("up (s)", [space.time_command(*up_command)])
    if not arguments.skip_idle:
        time.sleep(CONNECTION_EXPIRY_SECONDS)
        measure_idle_nodes(list(space.read_pids().values()))
    report(
        "status (s)",
        (space.time_command("status", "--json", f"--node=n{index}") for index in range(5)),
    )

    status = space.wait_for_status(lambda status: not status["problems"])
    measure_silent_failure(space, "controller leader", {status["controller"]["leader"]})
    measure_silent_failure(
        space, "rack", {node["name"] for node in status["nodes"] if node["rack"] == "r1"}
    )
    report("down (s)", [space.time_command("down")])
    report("up after down (s)", [space.time_command(*up_command)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--racks", type=int, default=25)
    parser.add_argument("--executable", type=Path, default=Path("build/release/bin/rostrum"))
    parser.add_argument("--skip-idle", action="store_true", help="saves about 75 s")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rostrum-benchmark-", dir="/var/tmp") as directory:
        space = Space(arguments.executable, Path(directory))
        try:
            measure_space(space, arguments)
        finally:
            space.run_command("down", "--discard")


if __name__ == "__main__":
    main()

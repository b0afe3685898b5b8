#!/usr/bin/env python3
"""Measures the control plane of a local space with default settings.

It reports the time of `up`, the cost of an idle node, the time of `status`, how fast a silent node
and a silent rack are detected, and the times of `down` and of a cold start.
"""

import collections
import re
import signal
import subprocess
import time
from pathlib import Path

from local_space import (
    LocalSpace,
    create_argument_parser,
    create_local_space,
    list_dead_nodes,
    list_rack,
    report_values,
)

# A node closes a connection after at most 60 s without a message.
CONNECTION_EXPIRY_SECONDS = 62
IDLE_SAMPLE_SECONDS = 10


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
    report_values(
        "idle CPU (% of a core)",
        (
            100 * (read_cpu_seconds(pid) - cpu) / (time.monotonic() - start)
            for pid, cpu, start in cpu_samples
        ),
    )
    duration = time.monotonic() - segment_start_time
    connection_counts, segment_counts = read_tcp_counters()
    segment_counts -= initial_segment_counts
    report_values("idle messages sent per second", (segment_counts[pid] / duration for pid in pids))
    report_values("idle TCP connections", (connection_counts[pid] for pid in pids))
    statuses = [read_process_status(pid) for pid in pids]
    report_values("idle threads", (status["Threads"] for status in statuses))
    report_values(
        "idle RSS beyond the arena (MB)",
        ((status["RssAnon"] + status["RssFile"]) * 1024 / 1e6 for status in statuses),
    )
    report_values(
        "  of which private (MB)", (status["RssAnon"] * 1024 / 1e6 for status in statuses)
    )


def measure_silent_failure(space: LocalSpace, label: str, names: set[str]) -> None:
    start_time = time.time()
    space.signal_nodes(names, signal.SIGSTOP)
    time.sleep(6)
    space.wait_for_status(lambda status: list_dead_nodes(status) == names)
    suspicion_line = f"] {len(names)} nodes are suspect"
    report_values(
        f"{label}: suspected by each node (s)", space.find_log_delays(suspicion_line, start_time)
    )
    report_values(
        f"{label}: declared dead (s)", space.find_log_delays("declaring node", start_time)
    )

    resume_time = time.time()
    space.signal_nodes(names, signal.SIGCONT)
    space.wait_for_status(lambda status: not status["problems"])
    report_values(f"{label}: rejoined (s)", space.find_log_delays("joined the space", resume_time))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--skip-idle", action="store_true", help="saves about 75 s")
    arguments = parser.parse_args()
    with create_local_space(arguments, "--ram=16MB", "--disk=16MB") as space:
        report_values("up (s)", [space.start()])
        if not arguments.skip_idle:
            time.sleep(CONNECTION_EXPIRY_SECONDS)
            measure_idle_nodes([space.read_pid(f"n{index}") for index in range(arguments.nodes)])
        report_values(
            "status (s)",
            (space.time_command("status", "--json", f"--node=n{index}") for index in range(5)),
        )

        status = space.wait_for_status(lambda status: not status["problems"])
        leader, rack = {status["controller"]["leader"]}, list_rack(status, "r1")
        measure_silent_failure(space, "controller leader", leader)
        measure_silent_failure(space, "rack", rack)
        print(f"false deaths: {sorted(space.list_declared_deaths() - leader - rack)}")
        report_values("down (s)", [space.time_command("down")])
        report_values("up after down (s)", [space.start()])


if __name__ == "__main__":
    main()

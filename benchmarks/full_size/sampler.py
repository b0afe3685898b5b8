"""Samples a host's CPU, network and disk counters, and the CPU time of given processes."""

import os
import threading
import time
from itertools import pairwise
from pathlib import Path

INTERVAL_S = 0.25
FIELDS = [
    "centiseconds",
    "busy",
    "idle",
    "iowait",
    "steal",
    "received_mb",
    "sent_mb",
    "disk_ms",
    "written_mb",
    "read_mb",
    "node_cpu",
    "rank_cpu",
]


def read_process_ticks(process_ids: list[int]) -> int:
    total = 0
    for process_id in process_ids:
        try:
            fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
            total += int(fields[11]) + int(fields[12])
        except OSError:
            pass
    return total


def read_counters(interface: str, node_ids: list[int], rank_ids: list[int]) -> list[int]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    statistics = Path(f"/sys/class/net/{interface}/statistics")
    received, sent = (
        int((statistics / name).read_text()) // 10**6 for name in ("rx_bytes", "tx_bytes")
    )
    disks = [row.split() for row in Path("/proc/diskstats").read_text().splitlines()]
    disks = [row for row in disks if row[2][:2] in ("vd", "sd") and row[2].isalpha()]
    disk_ms, written, read = (sum(int(row[column]) for row in disks) for column in (12, 9, 5))
    return [
        int(time.time() * 100),
        user + nice + system + irq + softirq,
        idle,
        iowait,
        steal,
        received,
        sent,
        disk_ms,
        written * 512 // 10**6,
        read * 512 // 10**6,
        read_process_ticks(node_ids),
        read_process_ticks(rank_ids),
    ]


class Sampler(threading.Thread):
    """`finish` returns the differences between successive samples, as columns."""

    def __init__(self, interface: str, node_ids: list[int], rank_ids: list[int]) -> None:
        super().__init__(daemon=True)
        self._arguments, self._samples, self._stop_event = (
            (interface, node_ids, rank_ids),
            [],
            threading.Event(),
        )
        self.start()

    def run(self) -> None:
        while not self._stop_event.wait(INTERVAL_S):
            self._samples.append(read_counters(*self._arguments))

    def finish(self) -> dict:
        self._stop_event.set()
        self.join()
        columns = {
            name: [
                max(0, after[index] - before[index]) for before, after in pairwise(self._samples)
            ]
            for index, name in enumerate(FIELDS)
        }
        return {
            "first_sample_time": self._samples[0][0] / 100,
            "core_count": os.cpu_count(),
            "samples": columns,
        }

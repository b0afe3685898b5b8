"""`rostrum bench spill` at a small size. These tests assert results, never speed."""

import json
import os

import pytest

from harness import format_options, run_cli

WORKLOAD = {
    "nodes": 6,
    "racks": 3,
    "ram": "16MB",
    "snapshot_size": "500kB",
    "reduced_size": "500kB",
    "warmup_periods": 2,
    "stall_period": 11,
    "stall_duration": "4s",
    "periods": 50,
}

needs_cgroups = pytest.mark.skipif(
    not all(os.access(f"/sys/fs/cgroup/{name}", os.W_OK) for name in ("blkio", "memory")),
    reason="needs write access to cgroup v1",
)


def run_spill_benchmark(**options):
    result = run_cli("bench", "spill", "--json", *format_options(**WORKLOAD | options))
    report = json.loads(result.stdout)
    assert report["violations"] == []
    assert report["backpressure_count"] == 0
    assert report["peak_disk_bytes"] > 0
    return report


def test_node_killed_during_the_stall_loses_nothing():
    report = run_spill_benchmark(disk_rate=0, memory_overhead=0, fault="kill-node", fault_period=40)
    assert report["failed_node_count"] == 1


@needs_cgroups
def test_slow_disks_lose_nothing():
    run_spill_benchmark(disk_rate="8MB", memory_overhead=0)


@needs_cgroups
def test_memory_cgroup_that_is_too_small_is_named_at_start():
    options = format_options(**WORKLOAD | {"ram": "256MB", "memory_overhead": 1})
    assert "memory.limit_in_bytes" in run_cli("bench", "spill", *options, check=False).stderr

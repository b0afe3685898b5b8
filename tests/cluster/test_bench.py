"""`rostrum bench` at a small size. These tests assert results, never speed."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import EXECUTABLE, format_options, run_cli, spawn_process, wait_until

WORKLOAD = {
    "simulation_ranks": 4,
    "analysis_ranks": 3,
    "training_ranks": 2,
    "snapshot_size": "2MB",
    "reduced_size": "10kB",
    "model_size": "100kB",
    "period": "250ms",
    "periods": 8,
}


def make_campaign_arguments(**options):
    return ["bench", "campaign", *format_options(**WORKLOAD | options)]


def run_report(*arguments):
    report = json.loads(run_cli(*arguments, "--json").stdout)
    assert report["violations"] == []
    return report


def list_children(pid):
    return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


@pytest.mark.parametrize("fault", ["silent-node", "kill-node", "silent-rack"])
def test_campaign_delivers_everything_through_a_fault(disk_directory, fault):
    arguments = make_campaign_arguments(nodes=6, racks=3, fault=fault, data_dir=disk_directory)
    report = run_report(*arguments)
    assert report["acknowledged_count"] == 32
    assert report["failed_node_count"] == (2 if fault == "silent-rack" else 1)
    assert report["failed_rank_count"] >= 1
    assert report["protection_restored_seconds"] != "inf"
    assert list(disk_directory.iterdir()) == []


@pytest.mark.parametrize(
    "fault", ["slow-member", "kill-member", "leaving-member", "throttled-node"]
)
def test_campaign_delivers_everything_past_a_slow_part(disk_directory, fault):
    options = {"fault": fault, "compute_time": "50ms", "slowdown": 2, "data_dir": disk_directory}
    report = run_report(*make_campaign_arguments(**options))
    assert report["failure_handoff_seconds"]["count"] > 0
    # The best assignment gives some member two of the four snapshots.
    assert report["phases"]["bursts"][-1]["limit"]["max"] == pytest.approx(0.05)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize(
    "options",
    [
        {"slow_paths": 1, "drift": "1s"},  # Each path has at most 4 MB/s.
        {"zone_rate": "4MB"},  # The second producer is in the other zone.
    ],
)
def test_uneven_network_limits_plain_tcp(disk_directory, options):
    """The links alone would carry a burst in 0.2 s."""
    options = options | {"link_rate": "20MB", "nodes": 5, "periods": 3, "data_dir": disk_directory}
    arguments = make_campaign_arguments(simulation_ranks=2, analysis_ranks=1, **options)
    phases = run_report(*arguments, "--measure-limit")["phases"]
    assert min(phases[f"plain_tcp_{time}"]["max"] for time in ("before", "after")) > 0.4
    assert len(phases["bursts"]) == 3


def test_aged_space_keeps_its_objects_through_a_stall_and_a_fault(disk_directory):
    faults = {"fault": "kill-node", "stall": "analysis", "stall_duration": "1s"}
    arguments = make_campaign_arguments(nodes=6, ram="32MB", data_dir=disk_directory, **faults)
    report = run_report(*arguments, "--aged", "--aged-objects=3000")
    assert report["acknowledged_count"] == 32
    # The backlog is half of an arena from each node.
    assert report["verified_aged_count"] >= 3000 + 6 * 8


def test_stalled_campaign_spills_and_reads_back(disk_directory):
    stall = {"stall": "analysis", "stall_period": 2, "stall_duration": "4s", "periods": 16}
    uneven = {"size_spread": 0.5, "busy_ranks": 1, "busy_factor": 2}
    report = run_report(
        *make_campaign_arguments(nodes=4, ram="16MiB", data_dir=disk_directory, **stall, **uneven)
    )
    assert report["acknowledged_count"] == 80
    assert report["disk_read_bytes"] > 0


@pytest.mark.parametrize("pacing", ["--saturated", "--period=20ms"])
def test_handoff_removes_its_streams_from_an_existing_space(shared_cluster, pacing):
    options = format_options(space=shared_cluster.space, size="1MB", pairs=2, periods=12)
    report = run_report("bench", "handoff", pacing, *options)
    assert report["steady_handoff_seconds"]["count"] == 20
    assert report["same_node_count"] == 0
    assert list(shared_cluster.connect().list("*")) == []


def test_merges_roles_and_rejects_an_incomplete_history(shared_cluster, tmp_path):
    selections = [
        {"role": "training"},
        {"role": "analysis"},
        {"role": "simulation", "first_rank": 1},
        {"role": "simulation", "rank_count": 1},
    ]
    directories = [tmp_path / str(index) for index in range(len(selections))]
    shared = {"space": shared_cluster.space, "run_id": "merged", "measure_limit": True}
    drivers = [
        spawn_process([EXECUTABLE, *make_campaign_arguments(history_dir=path, **shared, **ranks)])
        for path, ranks in zip(directories, selections, strict=True)
    ]
    assert [driver.wait(300) for driver in drivers] == [0] * len(drivers)
    report = run_report("bench", "merge", *directories)
    assert report["acknowledged_count"] == 32
    assert {"plain_tcp_before", "plain_tcp_after"} < report["phases"].keys()
    assert sum(report["cpu_shares"].values()) == pytest.approx(1)

    result = run_cli("bench", "merge", *directories[1:], check=False)
    assert result.returncode != 0
    assert "32 undelivered" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process(disk_directory, tmp_path, signal_number):
    arguments = make_campaign_arguments(
        nodes=3, periods=10_000, data_dir=disk_directory, history_dir=tmp_path
    )
    driver = spawn_process([EXECUTABLE, *arguments], stderr=subprocess.DEVNULL)
    wait_until(lambda: any('"ack"' in path.read_text() for path in tmp_path.iterdir()))
    children = list_children(driver.pid)
    assert len(children) == 3 + 9

    driver.send_signal(signal_number)
    assert driver.wait(60) != 0
    wait_until(lambda: all(map(has_exited, children)), description="the children to exit")
    assert signal_number == signal.SIGKILL or list(disk_directory.iterdir()) == []


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ({"periods": 1}, "--warmup-periods"),
        ({"fault": "kill-node", "fault_period": 9}, "--fault-period 9"),
        ({"fault": "kill-node", "space": "space"}, "local space"),
        ({"role": "analysis"}, "requires"),
        ({"slow_paths": 0.1}, "--link-rate"),
        ({"fault": "slow-member"}, "--compute-time"),
        ({"run_id": "a/b"}, "--run-id"),
        ({"analysis_ranks": 0}, "--analysis-ranks"),
    ],
)
def test_refuses_invalid_options(options, expected_text):
    result = run_cli(*make_campaign_arguments(**options), check=False)
    assert result.returncode == 2
    assert expected_text in result.stderr


def test_campaign_runs_over_a_shared_directory(disk_directory):
    report = run_report(*make_campaign_arguments(nodes=3, racks=3, shared_dir=disk_directory))
    assert report["acknowledged_count"] == 32
    assert report["network_bytes_per_delivered_byte"] == 0
    assert list(disk_directory.iterdir()) == []


def test_idle_peer_placement_sends_objects_again():
    arguments = ["bench", "handoff", "--size=1MB", "--period=20ms"]
    default = run_report(*arguments)
    alternative = run_report(*arguments, "--node-argument=--idle-peer-placement")
    key = "network_bytes_per_delivered_byte"
    assert default[key] < 1.3 < alternative[key]


def test_put_rate_verifies_its_puts():
    report = run_report(
        "bench", "put-rate", "--nodes=4", "--ram=16MiB", "--clients=2", "--duration=200ms"
    )
    assert report["puts_per_second"] > 0

"""If SIGKILL interrupts the flush of `rostrum down`, `recover` finds the logs of its start."""

import os
import shutil

import pytest

from disk_faults import build_slow_disk_library
from harness import EXECUTABLE, spawn_process, wait_until
from restarts import kill_nodes, start_nodes
from versions import read_or_get_error
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount a tmpfs"),
]


def is_complete(spill_file):
    """A flush begins many files at once, and writes the header of each one last."""
    with spill_file.open("rb") as file:
        return any(file.read(8))


def test_recover_continues_after_sigkill_during_down(create_cluster, disk_directory):
    shared = disk_directory / "shared"
    cluster = create_cluster(3, ram="128MB", spill_dir=shared)
    library = build_slow_disk_library(disk_directory)
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_WRITE_RATE=4"]
    client = cluster.start().connect()
    payloads = [os.urandom(2_000_000) for _ in range(36)]
    versions = [(client.put("data/0", data), data) for data in payloads]

    with spawn_process([EXECUTABLE, "down", f"--space={cluster.space}"]) as down_process:
        wait_until(lambda: len(list(shared.glob("*/logs-*"))) >= 3, timeout=60)
        wait_until(lambda: any(map(is_complete, shared.glob("*/spill/*.object"))), timeout=60)
        assert all(node.is_running() for node in cluster.nodes), "the flush must still be running"
        kill_nodes(cluster)
        down_process.kill()
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)
        node.command_prefix = []

    start_nodes(cluster.nodes)
    cluster.run_cli("recover", "--accept-loss", "--timeout=60")
    client = cluster.connect()
    wait_until(
        lambda: any(
            read_or_get_error(client, info.name, version=info.version, timeout=2) == payload
            for info, payload in versions
        )
    )

"""If SIGKILL interrupts the flush of `rostrum down`, even the flushed versions are lost.

Trigger: with --spill-dir on a slow filesystem, the nodes get SIGKILL 4 s into `rostrum down`.

Cause: only NodeProcess::SyncReplicas (src/node/node_process.cc) starts SaveLogsDuringFlush, and it
runs after a stop request. `down` flushes before that, in ShutdownParticipant::HandleFlush.
"""

import os
import shutil
import time

import pytest

from disk_faults import build_slow_disk_library
from harness import EXECUTABLE, spawn_process
from restarts import kill_nodes, start_nodes
from versions import read_or_get_error
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount a tmpfs"),
]


def check_interrupted_flush(create_cluster, directory, uses_down):
    cluster = create_cluster(3, ram="128MB", spill_dir=directory / "shared")
    library = build_slow_disk_library(directory)
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_WRITE_RATE=4"]
    client = cluster.start().connect()
    payloads = [os.urandom(2_000_000) for _ in range(36)]
    versions = [(client.put("data/0", data), data) for data in payloads]
    time.sleep(1)

    if uses_down:
        down_process = spawn_process([EXECUTABLE, "down", f"--space={cluster.space}"])
    else:
        for node in cluster.nodes:
            node.process.terminate()
    time.sleep(4)
    assert all(node.is_running() for node in cluster.nodes), "the flush must still be running"
    kill_nodes(cluster)
    if uses_down:
        down_process.kill()
        down_process.wait()
    assert len(list(directory.glob("shared/*/spill/*.object"))) >= 10
    for node in cluster.nodes:
        shutil.rmtree(node.data_directory)
        node.command_prefix = []

    start_nodes(cluster.nodes)
    result = cluster.run_cli("recover", "--accept-loss", "--timeout=30", check=False)
    assert result.returncode == 0, f"`recover` finds no log of the flush's start: {result.stderr}"
    time.sleep(3)
    client = cluster.connect()
    assert any(
        read_or_get_error(client, info.name, version=info.version, timeout=2) == payload
        for info, payload in versions
    )


@pytest.mark.xfail(strict=False)
def test_recover_continues_after_sigkill_during_down(create_cluster, disk_directory):
    check_interrupted_flush(create_cluster, disk_directory, uses_down=True)

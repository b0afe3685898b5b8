"""`up --restore` reports the space as it is after the restore."""

import os
import signal
import subprocess

import rostrum
from harness import EXECUTABLE, spawn_process, wait_until
from local_space import open_local_space


def test_node_that_fails_during_the_restore_does_not_count(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("data")
    for future in [client.put_async("data/0", bytes(1000)) for _ in range(5000)]:
        future.result()
    cluster.run_cli("checkpoint", checkpoint)

    with open_local_space(disk_directory / "job") as space:
        command = [EXECUTABLE, "up", "--nodes=3", "--ram=64MB", "--restore", checkpoint]
        command += ["--space", space.path, "--data-dir", space.data_directory]
        with spawn_process(command, stdout=subprocess.PIPE, text=True) as process:
            wait_until(lambda: space.run("status", check=False).returncode == 0)
            pid = wait_until(lambda: space.list_nodes().get("n2"))["pid"]
            with rostrum.connect(space.path, node="n0") as restored:
                restored.get("data/0", wait=True)
                process.send_signal(signal.SIGSTOP)
                is_unfinished = restored.stat("data/0").version < 5000
            os.kill(pid, signal.SIGKILL)
            process.send_signal(signal.SIGCONT)
            output = process.stdout.read()
    assert process.returncode == 0
    assert "survives no failure" in output or not is_unfinished

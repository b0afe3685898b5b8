"""`up --hostfile` notices the exit of a node that was still flushing when it began."""

import contextlib
import os
import signal
import subprocess
import threading

import pytest

import rostrum
from disk_faults import build_slow_disk_library
from harness import EXECUTABLE, find_processes, spawn_process, wait_until
from local_space import LocalSpace


@pytest.fixture
def space(disk_directory, tmp_path):
    """Three nodes whose flush takes 8 s."""
    ssh = tmp_path / "ssh"  # Runs the command on this host.
    ssh.write_text('#!/bin/sh\nshift; exec sh -c "$*"\n')
    ssh.chmod(0o700)
    (tmp_path / "hosts").write_text("n0\nn1\nn2\n")
    placement = [f"--hostfile={tmp_path}/hosts", f"--ssh={ssh}", "--listen=127.0.0.1"]
    variables = {"LD_PRELOAD": str(build_slow_disk_library(tmp_path)), "SPILL_WRITE_RATE": "2"}
    with contextlib.closing(LocalSpace(disk_directory)) as space:
        options = ["--failure-domain=node", "--ram=64MB", "--data-dir", space.data_directory]
        space.run("up", *placement, *options, "--disk=256MB", env=os.environ | variables)
        for node in space.list_nodes():
            with rostrum.connect(space.path, node=node) as client:
                for _ in range(8):
                    client.put(f"data/{node}", os.urandom(1_000_000))
        yield space


def wait_for_flush(space):
    wait_until(lambda: "syncing replicas" in (space.path / "logs/n1.log").read_text())


def check_up_ends(space, timeout):
    """`up` may start the nodes or report their exit, but must not wait for its own timeout."""
    command = [EXECUTABLE, "up", f"--space={space.path}", "--timeout=10m"]
    with spawn_process(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            message = process.communicate(timeout=timeout)[1]
        finally:
            process.kill()
    assert process.returncode == 0 or "has now exited" in message, message


def test_up_during_down(space):
    with spawn_process([EXECUTABLE, "down", f"--space={space.path}"]):
        wait_until(
            lambda: any(path.is_file() for path in space.data_directory.glob("**/spill/**/*"))
        )
        check_up_ends(space, timeout=60)


def test_up_before_sigkill(space):
    (pid,) = set(space.find_processes()) & set(find_processes("--name=n1"))
    os.kill(pid, signal.SIGTERM)
    wait_for_flush(space)
    threading.Timer(2, os.kill, (pid, signal.SIGKILL)).start()
    check_up_ends(space, timeout=60)

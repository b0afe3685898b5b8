"""The replay of a shard's log does not revive the pins of a checkpoint that has ended."""

import os
import signal
import time

import pytest

import rostrum
from background import run_repeatedly
from harness import EXECUTABLE, spawn_process, wait_until
from local_space import open_local_space


def resume_space(space):
    space.run("down")
    space.run("up")


def restart_each_node(space):
    for node in space.list_nodes().values():
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda pid=node["pid"]: pid not in space.find_processes())
        space.run("up")


# The pins expire after 15 s.
@pytest.mark.parametrize(("delay", "restart"), [(0, resume_space), (16, restart_each_node)])
def test_checkpoint_succeeds_after_a_restart(disk_directory, delay, restart):
    with open_local_space(disk_directory / "job") as space:
        path = disk_directory / "checkpoint"
        arguments = ["checkpoint", path, "--threads=1", "--max-pinned=10MB"]
        space.start(node_count=3)
        with rostrum.connect(space.path) as client:
            client.create_stream("model", keep_last=1)
            for _ in range(300):
                client.put("backlog/0", os.urandom(100_000))
            with spawn_process([EXECUTABLE, *arguments, "--space", space.path]) as process:
                while not any(path.glob("rostrum-pack-*")):
                    assert process.poll() is None
                process.kill()
            time.sleep(delay)
            for version in range(1, 301):
                client.retire("backlog/0", version)
            for _ in range(100):
                client.put("backlog/0", os.urandom(100_000))
        restart(space)

        with (
            rostrum.connect(space.path) as client,
            run_repeatedly(lambda _number: client.put("model/0", b"weights")),
        ):
            space.run(*arguments)

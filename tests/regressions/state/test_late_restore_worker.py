"""A restore's worker is paused with its node, and resumes after `up` has returned."""

import contextlib
import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest

from harness import EXECUTABLE, find_processes, is_process_running, spawn_process, wait_until
from local_space import LocalSpace

# The objects exceed the 64 MiB that the command restores by itself.
NAMES = [f"field/{index}" for index in range(40)]
OBJECT_BYTES = 2_000_000


def find_pack_reader(space):
    for pid in set(find_processes("archive-worker")) & set(find_processes(str(space.path))):
        with contextlib.suppress(OSError):
            links = Path(f"/proc/{pid}/fd").iterdir()
            if any(link.readlink().name.startswith("rostrum-pack-") for link in links):
                return pid
    return None


@pytest.fixture
def restored_space(start_cluster, disk_directory, fault_library):
    """A client, and a function that lets the paused worker run to its end."""
    cluster = start_cluster(3, ram="128MB")
    source = cluster.connect()
    source.create_stream("field", keep_last=3)
    for name in NAMES:
        source.put(name, os.urandom(OBJECT_BYTES), step=1)
        source.put(name, b"abandoned", step=2)
    source.retire_after_step("field/*", 1)
    for name, step in itertools.product(NAMES, [2, 3]):
        source.put(name, b"later", step=step)
    cluster.run_cli("checkpoint", directory := disk_directory / "checkpoint")
    (fault_file := disk_directory / "fault").write_text("hang")
    variables = {
        "LD_PRELOAD": str(fault_library),
        "SPILL_FAULT_FILE": str(fault_file),
        "SPILL_FAULT_PATH": "rostrum-pack-",
    }
    with LocalSpace(disk_directory) as space:
        command = [EXECUTABLE, "up", "--nodes=4", "--ram=128MB", "--disk=256MB"]
        command += ["--restore", directory, "--space", space.path]
        command += ["--data-dir", space.data_directory]
        with spawn_process(command, env=os.environ | variables, stderr=subprocess.PIPE) as process:
            try:
                worker_pid = wait_until(lambda: find_pack_reader(space), timeout=120)
                stat_fields = Path(f"/proc/{worker_pid}/stat").read_text().rsplit(")")[-1].split()
                os.kill(int(stat_fields[1]), signal.SIGSTOP)
                os.kill(worker_pid, signal.SIGSTOP)
                fault_file.unlink()
                assert process.wait(180) == 0, process.stderr.read()
            finally:
                process.kill()

        def resume_worker():
            os.kill(worker_pid, signal.SIGCONT)
            wait_until(lambda: not is_process_running(worker_pid), timeout=180)

        yield space.connect(), resume_worker


def test_late_worker_puts_nothing_into_a_deleted_stream(restored_space):
    client, resume_worker = restored_space
    client.delete_stream("field")
    resume_worker()
    assert [info.name for info in client.list("field/*")] == []


def test_late_worker_does_not_undo_a_rollback(restored_space):
    client, resume_worker = restored_space
    client.retire_after_step("field/*", 1)
    resume_worker()
    for name in NAMES:
        client.put(name, b"new", step=2)
        assert [info.version for info in client.list_versions(name)] == [1, 5]

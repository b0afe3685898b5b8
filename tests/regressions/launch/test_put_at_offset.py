"""`put` never commits a mixture of a file that it reads from an offset."""

import os
import signal
import subprocess
from pathlib import Path

import rostrum
from harness import EXECUTABLE, spawn_process
from versions import read_or_get_error

FILE_SIZE = 200_000_000


def check_changed_input(start_cluster, disk_directory, offset):
    cluster = start_cluster(3, ram="400MB")
    path = Path(disk_directory, "input")
    path.write_bytes(b"A" * FILE_SIZE)
    new_contents = b"B" * FILE_SIZE
    with path.open("rb", buffering=0) as input_file, path.open("r+b") as output_file:
        input_file.seek(offset)
        command = [EXECUTABLE, "put", "frame", "-", f"--space={cluster.space}"]
        process = spawn_process(command, stdin=input_file, stdout=subprocess.DEVNULL)
        # The processes share the file offset, which moves once `put` has begun to read.
        while input_file.tell() == offset and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        output_file.write(new_contents)
    process.send_signal(signal.SIGCONT)
    exit_code = process.wait(60)

    stored = read_or_get_error(cluster.connect(), "frame")
    if exit_code != 0:
        assert stored is rostrum.NotFoundError
        return
    byte_counts = stored.count(b"A"), stored.count(b"B")
    assert 0 in byte_counts, f"put exited with 0; old and new bytes: {byte_counts}"


def test_put_does_not_commit_a_mixture(start_cluster, disk_directory):
    check_changed_input(start_cluster, disk_directory, offset=7)

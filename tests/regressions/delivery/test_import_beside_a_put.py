"""An import does not acknowledge or retire another client's put."""

import signal
import subprocess

from harness import EXECUTABLE, spawn_process
from versions import read_or_get_error


def test_import_does_not_retire_a_concurrent_put(start_cluster, disk_directory):
    archive = disk_directory / "frame.archive"
    source, target = start_cluster(3), start_cluster(3)
    client = source.connect()
    client.create_stream("frame", until_consumed=["analysis"])
    for _ in range(500):
        client.put("frame/backlog", bytes(100_000))
    client.put("frame/0", b"consumed")
    client.ack("frame/0", 1, group="analysis")
    source.run_cli("export", "frame", archive)

    client = target.connect()
    command = [EXECUTABLE, "import", archive, f"--space={target.space}"]
    process = spawn_process(command, stdout=subprocess.DEVNULL)
    client.get("frame/backlog", wait=True)
    process.send_signal(signal.SIGSTOP)  # It stands for the duration of a larger import.
    info = client.put("frame/0", b"new")
    process.send_signal(signal.SIGCONT)
    exit_code = process.wait(60)
    result = read_or_get_error(client, "frame/0", version=info.version)
    assert result == b"new", f"import exited with {exit_code}"

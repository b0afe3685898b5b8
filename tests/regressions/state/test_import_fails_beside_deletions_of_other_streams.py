"""The import of an undeclared stream outlasts the deletions that the cluster map remembers."""

import signal
import subprocess

import pytest

from harness import EXECUTABLE, spawn_process, wait_until

pytestmark = pytest.mark.tmpfs

VERSION_COUNT = 3000


def import_beside_deletions(start_cluster, deletion_count):
    source = start_cluster(3)
    client = source.connect()
    for _ in range(2 * VERSION_COUNT):
        client.put_async("result/0", b"x")
    client.flush()
    for version in range(1, 2 * VERSION_COUNT, 2):  # Each gap takes the import one round trip.
        client.retire("result/0", version)
    archive = source.directory / "result.archive"
    source.run_cli("export", "result", archive)

    target = start_cluster(3)
    client = target.connect()
    arguments = [EXECUTABLE, "import", archive, f"--space={target.space}"]
    with spawn_process(arguments, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(client.list_versions("result/*")), description="the first version")
        process.send_signal(signal.SIGSTOP)  # Stands in for the duration of a large import.
        try:
            for index in range(deletion_count):
                client.delete_stream(f"task-{index}")
            if len(list(client.list_versions("result/*"))) == VERSION_COUNT:
                pytest.skip("the import had finished before the deletions")
        finally:
            process.send_signal(signal.SIGCONT)
        _, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors
    assert len(list(client.list_versions("result/*"))) == VERSION_COUNT


def test_import_succeeds_beside_many_deletions(start_cluster):
    import_beside_deletions(start_cluster, deletion_count=1100)

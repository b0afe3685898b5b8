"""A checkpoint saves a stream whose import was killed while it sent the run record."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

import rostrum
from harness import EXECUTABLE, spawn_process

SHARD_COUNT = 32
IMPORT_LEASE_SECONDS = 5
MAX_ATTEMPT_COUNT = 10
NAMES = [f"field/{index}" for index in range(4 * SHARD_COUNT)]


def create_archive(cluster):
    client = cluster.connect()
    run = client.begin_run("field", name_count=len(NAMES))
    for name in NAMES:
        client.put(name, b"state", step=1, run=run.id)
    client.get_step("field", 1, wait=True)
    cluster.run_cli("export", "field", path := cluster.directory / "field.archive")
    return path


def count_names_with_run(client):
    """Count the names whose shard has the run record, without which their step is pending."""
    backlog = client.list_unacknowledged("field/*", "observer")
    return len(backlog.ranges) - len(backlog.pending_ranges)


def has_version(client):
    with contextlib.suppress(rostrum.NotFoundError):
        return client.stat("field/0")
    return None


def kill_import(cluster, archive, is_at_kill_point):
    """Run an import in slices of a millisecond. Return True if it was killed at that point."""
    command = [EXECUTABLE, "import", archive, f"--space={cluster.space}"]
    with spawn_process(command, stdout=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None:
                os.kill(process.pid, signal.SIGSTOP)
                if is_at_kill_point():
                    return True
                os.kill(process.pid, signal.SIGCONT)
                time.sleep(0.001)
            return False
        finally:
            process.kill()


def check_checkpoints_after_killed_imports(start_cluster, is_at_kill_point, round_count):
    archive = create_archive(start_cluster(3))
    cluster = start_cluster(3, shards=SHARD_COUNT)
    client = cluster.connect()
    client.put("other/0", b"needs a checkpoint")
    for _ in range(round_count):
        for _ in range(MAX_ATTEMPT_COUNT):
            client.delete_stream("field")
            if kill_import(cluster, archive, lambda: is_at_kill_point(client)):
                break
        else:
            pytest.skip(f"{MAX_ATTEMPT_COUNT} imports were not seen at the kill point")
        time.sleep(IMPORT_LEASE_SECONDS + 1)
        result = cluster.run_cli("checkpoint", cluster.directory / "checkpoint", check=False)
        assert result.returncode == 0, result.stderr
        assert "was interrupted" in result.stderr


def test_checkpoint_succeeds_after_an_import_that_was_killed_late(start_cluster):
    def is_at_kill_point(client):
        return 0 < count_names_with_run(client) < len(NAMES) / 2

    check_checkpoints_after_killed_imports(start_cluster, is_at_kill_point, round_count=3)

"""A writer whose process is frozen loses its part of `max_bytes`, and blocks no other put."""

import subprocess
import sys

import pytest

from harness import make_environment, spawn_process

SCRIPT = """
import os, signal, rostrum
with rostrum.connect().allocate("field/0", 600_000, "u1"):
    print(flush=True)
    os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.mark.tmpfs
def test_put_succeeds_beside_a_frozen_writer(start_cluster):
    cluster = start_cluster(3, failure_timeout="2s")
    client = cluster.connect()
    client.create_stream("field", max_bytes=1_000_000)
    options = {"env": make_environment(cluster.space), "stdout": subprocess.PIPE}
    with spawn_process([sys.executable, "-c", SCRIPT], **options) as writer:
        try:
            assert writer.stdout.readline()
            assert client.put("field/1", bytes(600_000), timeout=60).version == 1
        finally:
            writer.kill()

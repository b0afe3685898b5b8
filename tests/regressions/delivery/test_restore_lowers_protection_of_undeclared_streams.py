"""A restore keeps the protection of undeclared streams."""

import contextlib

import pytest

import rostrum
from test_up_down import LocalSpace


def check_replica_count(directory, creates_stream):
    with contextlib.closing(LocalSpace(directory)) as space:
        space.start("--tolerated-failures=2", node_count=5)
        with rostrum.connect(space.path) as client:
            if creates_stream:
                client.create_stream("model")
            client.put("model/weights", b"trained")
        space.run("checkpoint", directory / "checkpoint")
        space.run("down", "--discard")
        result = space.start("--restore", directory / "checkpoint", node_count=5)
        with rostrum.connect(space.path) as client:
            assert len(client.stat("model/weights").replicas) == 3, result.stderr


@pytest.mark.xfail(reason="undeclared streams follow the new space", strict=False)
def test_restore_keeps_protection(disk_directory):
    check_replica_count(disk_directory, creates_stream=False)

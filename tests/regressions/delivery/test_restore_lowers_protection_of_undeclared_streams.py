"""A restore keeps the protection of undeclared streams, if the new space has the domains."""

import contextlib

import rostrum
from test_up_down import LocalSpace


def test_restore_keeps_protection(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with contextlib.closing(LocalSpace(disk_directory)) as space:
        space.start("--tolerated-failures=2", node_count=5)
        space.run("put", "model/weights", "-", input="trained")
        space.run("checkpoint", checkpoint)
        for node_count, replica_count in [(5, 3), (3, 2)]:
            space.run("down", "--discard")
            result = space.start("--restore", checkpoint, node_count=node_count)
            assert ("had tolerated_failures=2" in result.stderr) == (replica_count < 3)
            with rostrum.connect(space.path) as client:
                assert len(client.stat("model/weights").replicas) == replica_count

"""After a failed `up --restore`, a get answers from the part that was restored.

It reports a name of the checkpoint as not found, or returns an old version as the latest. The nodes
keep running, and only `begin_run`, `find_complete_step` and `rostrum run` check that the restore
has finished.
"""

import os

import pytest

import rostrum
from local_space import LocalSpace

NAMES = [f"snapshot/{rank}" for rank in range(4)]
VERSION_COUNT = 5


def get_latest_version(client, name):
    """Return the version's number, 0 if the name is not found, or None if the get is refused."""
    try:
        return client.get(name, timeout=2).version
    except rostrum.NotFoundError:
        return 0
    except rostrum.Error:
        return None


@pytest.mark.xfail(reason="a get does not check the restore", raises=AssertionError, strict=True)
def test_get_after_a_failed_restore_is_refused_or_right(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with LocalSpace(disk_directory) as space:
        space.start()
        client = space.connect()
        for name in NAMES * VERSION_COUNT:
            client.put(name, os.urandom(1_000_000))
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
    with max(checkpoint.iterdir(), key=lambda path: path.stat().st_size).open("r+b") as file:
        file.seek(2_500_000)
        file.write(b"damage")

    with LocalSpace(disk_directory) as space:
        if space.start("--restore", checkpoint, check=False).returncode == 0:
            pytest.fail("the restore of a damaged checkpoint succeeded")
        client = space.connect()
        versions = {name: get_latest_version(client, name) for name in NAMES}
    assert set(versions.values()) <= {None, VERSION_COUNT}, versions

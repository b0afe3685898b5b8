"""Which spaces replace a checkpoint of release 0.2, which has no position and no ancestry."""

import contextlib
import tarfile
from pathlib import Path

import pytest

import rostrum
from golden_space import check_contents, remove_owner
from local_space import LocalSpace


@pytest.fixture
def checkpoint(disk_directory):
    directory = disk_directory / "golden"
    with tarfile.open(Path(__file__).with_name("0.2.tar.xz")) as archive:
        archive.extractall(directory, members=map(remove_owner, archive))
    return directory / "checkpoint"


@pytest.fixture
def space(disk_directory, checkpoint):
    """A restored space in which a version of the checkpoint has retired."""
    with contextlib.closing(LocalSpace(disk_directory)) as space:
        space.start("--restore", checkpoint, node_count=3)
        space.run("put", "model/in-log", "-", input="newer")
        yield space


def test_space_that_the_release_restored_keeps_the_old_files(space, checkpoint):
    (space.path / "restored-from").unlink()
    result = space.run("checkpoint", checkpoint)
    space.run("checkpoint", checkpoint)
    [previous] = checkpoint.glob("rostrum-previous-*")
    assert previous.name in result.stderr

    space.run("down", "--discard")
    space.start("--restore", previous, node_count=3)
    with rostrum.connect(space.path) as client:
        check_contents(checkpoint.parent, client)


def test_space_replaces_only_the_checkpoint_that_it_was_restored_from(space, checkpoint):
    path = checkpoint / "rostrum-manifest"
    original = path.read_bytes()
    other_body = original[16:].replace(b'"step"', b'"stop"', 1)
    with rostrum.connect(space.path) as client:
        checksum = client.put("manifest", other_body).checksum
    path.write_bytes(original[:8] + checksum.to_bytes(8, "little") + other_body)
    assert space.run("checkpoint", checkpoint, check=False).returncode == 9

    path.write_bytes(original)
    space.run("checkpoint", checkpoint)
    assert not any(checkpoint.glob("rostrum-previous-*"))


def test_space_with_the_record_of_an_earlier_release_keeps_the_old_files(space, checkpoint):
    """Releases 0.3 and 0.4 recorded a checksum of their own encoding of the manifest."""
    path = space.path / "restored-from"
    record = path.read_bytes()
    # The record ends with `manifest_checksum`, which is 0, and `file_checksum`.
    offset = record.rindex(b"\0")
    path.write_bytes(record[:offset] + record[offset + 1 :] + b"\0")
    space.run("checkpoint", checkpoint)
    assert any(checkpoint.glob("rostrum-previous-*"))

"""A checkpoint of release 0.2 does not record its space's tolerated_failures."""

import contextlib
import tarfile
from pathlib import Path

from golden_space import remove_owner
from local_space import LocalSpace


def test_restore_names_the_value_that_it_assumes(disk_directory):
    with tarfile.open(Path(__file__).with_name("0.2.tar.xz")) as archive:
        archive.extractall(disk_directory / "golden", members=map(remove_owner, archive))
    with contextlib.closing(LocalSpace(disk_directory)) as space:
        result = space.start("--restore", disk_directory / "golden/checkpoint", node_count=3)
    assert "tolerated_failures; this space gets 1" in result.stderr

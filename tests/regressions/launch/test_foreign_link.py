"""A space directory with another user's dangling link is refused."""

import os

import pytest

from harness import run_cli

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="needs root, to chown")

OTHER_UID = 65534


def check_link_is_refused(directory, has_target):
    space, target = directory / "space", directory / "directory-of-other-user"
    space.mkdir(mode=0o775)
    (space / "logs").symlink_to(target)
    os.lchown(space / "logs", OTHER_UID, OTHER_UID)
    if has_target:
        target.mkdir()
    assert run_cli("create", f"--space={space}", check=False).returncode == 11


def test_create_refuses_another_users_dangling_link(disk_directory):
    check_link_is_refused(disk_directory, has_target=False)

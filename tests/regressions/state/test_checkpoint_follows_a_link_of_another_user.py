"""`checkpoint` accepts another user's directory, and creates a file through that user's link.

Trigger: the checkpoint's path, as in a shared scratch directory, already exists and belongs to
another user, whose `rostrum-lock` in it is a dangling symbolic link. The command creates the link's
target as an empty file. Empty files are markers in the space and data directories, such as
`restoring` and `feature-level-N`. The directory's owner can also delete or replace the checkpoint.

Cause: `CheckpointDirectory::BeginWrite` (src/archive/checkpoint_directory.cc) does not call
`CheckIsOwned`, and `AcquireLock` opens the file with O_CREAT and without O_NOFOLLOW.
"""

import os

import pytest

OTHER_UID = 65534

pytestmark = [pytest.mark.tmpfs, pytest.mark.skipif(os.getuid() != 0, reason="needs chown")]


def check_nothing_is_created_outside(cluster, has_link):
    cluster.connect().put("field/0", b"state")
    (private_directory := cluster.directory / "private").mkdir(mode=0o700)
    (directory := cluster.directory / "checkpoint").mkdir()
    directory.chmod(0o777)
    os.chown(directory, OTHER_UID, OTHER_UID)
    if has_link:
        (link := directory / "rostrum-lock").symlink_to(private_directory / "marker")
        os.lchown(link, OTHER_UID, OTHER_UID)
    cluster.run_cli("checkpoint", directory, check=False)
    assert list(private_directory.iterdir()) == []


@pytest.mark.xfail(strict=False)
def test_link_of_another_user_is_not_followed(start_cluster):
    check_nothing_is_created_outside(start_cluster(3), has_link=True)

"""Another user who can write the parent of the space directory makes the space unreachable.

`up` checks the owner and mode of the space directory, but accepts a parent that is group-writable
and not sticky. Clients find the nodes only through the directory's path.
"""

import os

import pytest

from other_users import (
    NODE_OPTIONS,
    OTHER_UID,
    OWNER_UID,
    PROJECT_GID,
    User,
    create_shared_directory,
    kill_nodes_on_exit,
    needs_root,
)

pytestmark = needs_root


@pytest.mark.xfail(reason="up accepts the parent", raises=AssertionError, strict=True)
def test_another_user_cannot_make_the_space_unreachable(disk_directory):
    scratch = create_shared_directory(disk_directory)
    (project := disk_directory / "project").mkdir()
    os.chown(project, 0, PROJECT_GID)
    project.chmod(0o2775)
    space = project / "space"
    owner = User(OWNER_UID, ROSTRUM_SPACE=space)
    with kill_nodes_on_exit(space):
        if owner.run_cli("up", *NODE_OPTIONS, f"--data-dir={scratch}/data", check=False).returncode:
            return  # A refusal of the directory is correct.
        owner.run_cli("put", "result/0", "-", input="data")
        User(OTHER_UID).run_program("mv", space, project / "renamed", check=False)
        assert owner.run_cli("get", "result/0", "-o-", "--timeout=5").stdout == "data"

"""A --data-dir or --spill-dir of root works in a user namespace, as in a rootless container.

There, every file of root appears to belong to the overflow uid, 65534.
"""

import pytest

from harness import EXECUTABLE
from other_users import (
    NODE_OPTIONS,
    OWNER_UID,
    User,
    create_shared_directory,
    kill_nodes_on_exit,
    needs_root,
)

pytestmark = needs_root

USER_NAMESPACE = ["unshare", "--user", "--map-current-user"]


def start_space(disk_directory, prefix, option):
    scratch = create_shared_directory(disk_directory)
    options = {"--data-dir": scratch / "data", option: scratch}
    arguments = [f"{name}={value}" for name, value in options.items()]
    with kill_nodes_on_exit(space := scratch / "space"):
        command = [*prefix, EXECUTABLE, "up", f"--space={space}", *NODE_OPTIONS, *arguments]
        return User(OWNER_UID).run_program(*command, check=False)


@pytest.mark.parametrize("option", ["--data-dir", "--spill-dir"])
def test_directory_of_root_works_in_a_user_namespace(disk_directory, option):
    result = start_space(disk_directory, USER_NAMESPACE, option)
    assert result.returncode == 0, result.stderr

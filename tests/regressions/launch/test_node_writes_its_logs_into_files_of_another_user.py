"""A node writes no log into a directory that another user has substituted for its own."""

import json

from harness import wait_until
from other_users import (
    NODE_OPTIONS,
    OTHER_UID,
    OWNER_UID,
    User,
    create_shared_directory,
    kill_nodes_on_exit,
    list_files_with_text,
    needs_root,
)

pytestmark = needs_root

SECRET = "confidential-attribute"
REPLACE_DIRECTORY = """
cd "$1"
node_directory=$(echo n0.*)
for group in 0 1 2 3; do
  mkdir -p "prepared/raft/group-$group"
  for number in 1 2 3 4 5 6 7 8; do
    touch "prepared/raft/group-$group/log-$number"
  done
done
mv "$node_directory" renamed
mv prepared "$node_directory"
"""


def test_data_directory_of_another_user_is_refused(disk_directory):
    scratch = create_shared_directory(disk_directory)
    space, data_directory = scratch / "space", scratch / "owner"
    User(OTHER_UID, "000", gid=OTHER_UID).run_program("mkdir", data_directory)
    with kill_nodes_on_exit(space):
        options = [*NODE_OPTIONS, f"--space={space}", f"--data-dir={data_directory}"]
        result = User(OWNER_UID).run_cli("up", *options, check=False)
    assert result.returncode != 0
    assert f"belongs to uid {OTHER_UID}" in result.stderr


def test_member_of_the_group_cannot_read_the_log(disk_directory):
    scratch = create_shared_directory(disk_directory)
    space, data_directory = scratch / "space", scratch / "project"
    owner = User(OWNER_UID, "002", ROSTRUM_SPACE=space)
    other = User(OTHER_UID, "000")
    owner.run_program("mkdir", data_directory)
    with kill_nodes_on_exit(space):
        owner.run_cli("up", *NODE_OPTIONS, f"--data-dir={data_directory}")
        other.run_script(REPLACE_DIRECTORY, data_directory)
        attributes = json.dumps({"key": SECRET.ljust(60_000)})
        for _ in range(100):  # A log continues in its next file after 4 MiB.
            owner.run_cli("put", "result/0", "-", "--attrs", attributes, input="data")
        wait_until(lambda: f"uid {OTHER_UID}" in owner.run_cli("status", check=False).stdout)
        assert list_files_with_text(other, data_directory, SECRET) == []
    assert data_directory.stat().st_mode & 0o777 == 0o775

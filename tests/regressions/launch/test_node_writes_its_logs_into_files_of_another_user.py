"""A running node writes its consensus log, with names and attributes, into another user's files.

Trigger: `--data-dir /dev/shm/$USER`, as in docs/diskless-hosts.md, on a host where another user has
created that directory first. A `--data-dir` that the owner has created under the umask 002 does
the same for the group. The other user renames a node's subdirectory while the node runs, and
creates one with the same name.

Cause: `PrepareDataDirectory` (src/launch/host_resources.cc) checks the owner only of the default
path, and never its mode. `LockNodeDirectory` checks the subdirectory once, but the log and snapshot
files are later opened by their paths, with O_CREAT and O_TRUNC and without O_EXCL or O_NOFOLLOW
(src/raft/log_file.cc, src/raft/snapshot_file.cc).
"""

import json
import time

import pytest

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
TEST_SECONDS = 35  # A node verifies its log files every 20 s, and then opens the next one.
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


def check_logs_are_private(directory, is_created_by_other_user):
    scratch = create_shared_directory(directory)
    space, data_directory = scratch / "space", scratch / "owner"
    owner = User(OWNER_UID, ROSTRUM_SPACE=space)
    other = User(OTHER_UID, "000", gid=OTHER_UID)
    if is_created_by_other_user:
        other.run_program("mkdir", data_directory)
    with kill_nodes_on_exit(space):
        options = [*NODE_OPTIONS, f"--data-dir={data_directory}", f"--spill-dir={scratch}/spill"]
        if owner.run_cli("up", *options, check=False).returncode != 0:
            return  # A refusal of the directory is correct.
        other.run_script(REPLACE_DIRECTORY, data_directory, check=False)
        attributes = json.dumps({"key": SECRET})
        deadline = time.monotonic() + TEST_SECONDS
        while time.monotonic() < deadline:
            owner.run_cli("put", "result/0", "-", "--attrs", attributes, input="data")
            assert list_files_with_text(other, data_directory, SECRET) == []
            time.sleep(1)


@pytest.mark.xfail(strict=False)
def test_another_user_cannot_read_the_log(disk_directory):
    check_logs_are_private(disk_directory, is_created_by_other_user=True)

"""`checkpoint` overwrites a private file with the manifest, through another user's link.

Trigger: the owner has created the checkpoint's directory under the umask 002, so a check of its
owner would pass. While the packs are written, a member of the group replaces the empty
`rostrum-manifest.tmp-ID` with a symbolic link. A file of that user would receive the manifest,
with all names and attributes, in the same way.

Cause: `CheckpointDirectory::BeginWrite` (src/archive/checkpoint_directory.cc) creates that file
with O_EXCL and closes it. `CommitWrite` opens its path again, without O_NOFOLLOW, and does not
check that it is the same file.
"""

import contextlib

import pytest

from harness import spawn_process
from other_users import (
    NODE_OPTIONS,
    OTHER_UID,
    OWNER_UID,
    User,
    create_shared_directory,
    kill_nodes_on_exit,
    needs_root,
)

pytestmark = needs_root

REPLACE_PENDING_MANIFEST = """
while true; do
  for path in "$1"/rostrum-manifest.tmp-*; do
    if [ -e "$path" ]; then exec ln -sf "$2" "$path"; fi
  done
done
"""


def check_private_file_is_unchanged(directory, umask):
    scratch = create_shared_directory(directory)
    space, checkpoint, private_file = scratch / "space", scratch / "checkpoint", scratch / "notes"
    owner = User(OWNER_UID, umask, ROSTRUM_SPACE=space)
    owner.run_script('mkdir "$1"; umask 077; echo notes > "$2"', checkpoint, private_file)
    with kill_nodes_on_exit(space), contextlib.ExitStack() as cleanup:
        owner.run_cli("up", *NODE_OPTIONS, f"--data-dir={scratch}/data")
        owner.run_cli("put", "result/0", "-", input="x" * 20_000_000)
        arguments = ["sh", "-c", REPLACE_PENDING_MANIFEST, "sh", checkpoint, private_file]
        process = cleanup.enter_context(spawn_process(User(OTHER_UID).make_command(*arguments)))
        cleanup.callback(process.kill)
        owner.run_program("sleep", "0.5")
        owner.run_cli("checkpoint", checkpoint, check=False)
    assert private_file.read_bytes() == b"notes\n"


@pytest.mark.xfail(strict=False)
def test_link_of_another_user_is_not_followed(disk_directory):
    check_private_file_is_unchanged(disk_directory, umask="002")

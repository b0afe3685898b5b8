"""No member of the owner's group can make `checkpoint` write the manifest through a link."""

import contextlib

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


def test_link_of_another_user_is_not_followed(disk_directory):
    check_private_file_is_unchanged(disk_directory, umask="002")

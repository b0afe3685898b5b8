"""Another user cannot redirect the clients of a space to the nodes of another space."""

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

REPLACE_ENTRIES = """
for entry in token contacts contacts-by-host; do
  mv "$2/$entry" "$2/$entry.renamed"
  cp -r "$1/$entry" "$2/$entry"
  chmod -R a+rX "$2/$entry"
done
"""


def check_put_is_private(directory, umask, is_created_by_other_user=False):
    scratch = create_shared_directory(directory)
    space, other_space = scratch / "space", scratch / "other-space"
    owner = User(OWNER_UID, umask, ROSTRUM_SPACE=space)
    other = User(OTHER_UID, ROSTRUM_SPACE=other_space)
    if is_created_by_other_user:
        other.run_program("mkdir", "-m777", space)
    else:
        owner.run_program("mkdir", space)
    with kill_nodes_on_exit(space), kill_nodes_on_exit(other_space):
        if owner.run_cli("up", *NODE_OPTIONS, f"--data-dir={scratch}/a", check=False).returncode:
            return  # A refusal of the directory is correct.
        other.run_cli("up", *NODE_OPTIONS, f"--data-dir={scratch}/b")
        other.run_script(REPLACE_ENTRIES, other_space, space, check=False)

        owner.run_cli("put", "result/0", "-", "--timeout=10", input="confidential", check=False)
        assert other.run_cli("get", "result/0", "-o-", check=False).stdout == ""


def test_another_user_cannot_read_a_put(disk_directory):
    check_put_is_private(disk_directory, umask="002")


def test_directory_of_another_user_is_refused(disk_directory):
    check_put_is_private(disk_directory, umask="077", is_created_by_other_user=True)

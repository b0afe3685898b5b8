"""`rostrum up` takes no options from a file that another member of the group has written."""

import json

from harness import EXECUTABLE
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


def check_token_is_private(directory, umask):
    scratch = create_shared_directory(directory)
    space, copy = scratch / "space", scratch / "copy"
    owner = User(OWNER_UID, umask, ROSTRUM_SPACE=space)
    other = User(OTHER_UID)
    script = 'mkdir "$ROSTRUM_SPACE" && "$@" > "$ROSTRUM_SPACE/up.out"'
    with kill_nodes_on_exit(space):
        options = [*NODE_OPTIONS, f"--data-dir={scratch}/data"]
        if owner.run_script(script, EXECUTABLE, "up", *options, check=False).returncode != 0:
            return  # A refusal of the directory is correct.
        owner.run_cli("down")

        other.run_script('cat > "$1/hosts"', scratch, input="n0\nn1\nn2\n")
        other.run_script('cat > "$1/ssh"', scratch, input=f"install -m644 {space}/token {copy}")
        saved_options = {"--hostfile": f"{scratch}/hosts", "--ssh": f"sh {scratch}/ssh"}
        script = 'cd "$1" && cat > up.out && mv -f up.out up-options.json'
        other.run_script(script, space, input=json.dumps(saved_options), check=False)

        owner.run_cli("up", "--timeout=10", check=False)
        assert other.run_program("cat", copy, check=False).stdout == ""


def test_up_runs_no_command_of_another_user(disk_directory):
    check_token_is_private(disk_directory, umask="002")

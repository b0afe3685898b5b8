"""`down --discard` ignores the process records of another user."""

import hashlib
import json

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


def check_other_space_keeps_its_data(directory, umask):
    scratch = create_shared_directory(directory)
    owner = User(OWNER_UID, umask)
    trial, campaign = scratch / "trial", scratch / "campaign"
    owner.run_program("mkdir", trial)
    with kill_nodes_on_exit(trial), kill_nodes_on_exit(campaign):
        options = [*NODE_OPTIONS, f"--data-dir={scratch}/data"]
        if owner.run_cli("up", f"--space={trial}", *options, check=False).returncode == 11:
            return  # A refusal of the directory is correct.
        owner.run_cli("up", f"--space={campaign}", *options)
        owner.run_cli("put", f"--space={campaign}", "state/0", "-", input="acknowledged")

        script = 'cd "$1" && mv processes renamed && ln -s "$2/processes" processes'
        User(OTHER_UID).run_script(script, trial, campaign, check=False)
        owner.run_cli("down", "--discard", f"--space={trial}", check=False)

        owner.run_cli("up", f"--space={campaign}")  # Does nothing while the nodes run.
        result = owner.run_cli("get", f"--space={campaign}", "state/0", "-o-", check=False)
        assert result.stdout == "acknowledged", result.stderr


def test_discard_does_not_kill_the_nodes_of_another_space(disk_directory):
    check_other_space_keeps_its_data(disk_directory, umask="002")


def check_private_directory_remains(directory, has_record):
    scratch = create_shared_directory(directory)
    owner = User(OWNER_UID, "077")
    other = User(OTHER_UID, "000", gid=OTHER_UID)
    owner.run_script('mkdir "$1" && echo results > "$1/results.txt"', home := scratch / "home")

    other.run_cli("create", f"--space={(space := scratch / 'run1')}")
    token = bytes.fromhex(other.run_program("cat", space / "token").stdout)
    space_id = hashlib.blake2b(token, digest_size=32).hexdigest()[:16]
    record = {"start_stamp": "0", "node_directory": "0", "shared_directory": f"{home}\0{space_id}"}
    other.run_script('cd "$1" && mkdir processes && chmod -R a+rwX .', space)
    if has_record:
        other.run_script('cat > "$1/processes/n0"', space, input=json.dumps(record))

    owner.run_cli("down", "--discard", f"--space={space}", check=False)
    assert (home / "results.txt").exists()


def test_discard_does_not_delete_a_private_directory(disk_directory):
    check_private_directory_remains(disk_directory, has_record=True)

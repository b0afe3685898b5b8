"""The exiting nodes of a deleted space leave the records of the next space alone."""

from harness import find_processes, remove_directory, run_cli, wait_until
from local_space import kill_nodes_on_exit


def check_nodes_can_be_managed(directory, delete_space):
    with kill_nodes_on_exit(directory / "space") as space:
        options = [f"--space={space}", "--ram=16MB", "--disk=64MB", f"--data-dir={directory}/data"]
        run_cli("up", "--nodes=3", *options)
        delete_space(space)
        run_cli("up", "--nodes=3", *options)
        wait_until(lambda: len(find_processes(f"--space={space}")) == 3)
        run_cli("up", f"--space={space}")
        run_cli("node", "--stop", "--name=n0", f"--space={space}")


def test_up_and_stop_work_in_a_replaced_space_directory(disk_directory):
    check_nodes_can_be_managed(disk_directory, remove_directory)

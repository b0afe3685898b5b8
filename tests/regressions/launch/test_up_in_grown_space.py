"""A node that was added by hand does not hide the failure of one that `up` starts."""

import json
import os
import signal

from harness import run_cli, wait_until
from local_space import kill_nodes_on_exit


def check_up_names_the_failed_node(directory, adds_node):
    with kill_nodes_on_exit(directory / "space") as space:

        def get_node_status(name):
            status = json.loads(run_cli("status", f"--space={space}", "--json").stdout)
            return next(node for node in status["nodes"] if node["name"] == name)

        options = [f"--space={space}", "--ram=16MB", "--disk=64MB", f"--data-dir={directory}/data"]
        run_cli("up", "--nodes=4", *options)
        if adds_node:
            run_cli("node", "--detach", "--name=added", "--listen=127.0.0.1", *options)
            run_cli("init", f"--space={space}", "--expect-nodes=5")
        os.kill(get_node_status("n1")["pid"], signal.SIGKILL)
        wait_until(lambda: get_node_status("n1")["state"] == "dead")
        (node_directory,) = (directory / "data").glob("n1.*")
        node_directory.rename(directory / "old-data")
        node_directory.touch()  # The node cannot open its data directory.

        result = run_cli("up", f"--space={space}", check=False)
        assert result.returncode != 0 and "n1" in result.stderr, result.stdout


def test_up_names_a_failed_node_in_a_grown_space(disk_directory):
    check_up_names_the_failed_node(disk_directory, adds_node=True)

"""A drained node can be started again as soon as `drain` has returned."""

import json

from harness import run_cli


def test_up_restarts_a_node_that_was_just_drained(disk_directory):
    space = f"--space={disk_directory}/space"
    sizes = ["--ram=64MB", "--disk=256MB", f"--data-dir={disk_directory}/data"]
    try:
        run_cli("up", space, "--nodes=5", *sizes)
        for name in ("n4", "n3", "n2"):
            run_cli("drain", space, name)
            (disk_directory / "space/removed-nodes" / name).unlink()
            run_cli("up", space)
            nodes = json.loads(run_cli("status", space, "--json").stdout)["nodes"]
            assert [node["state"] for node in nodes if node["name"] == name] == ["up"]
    finally:
        run_cli("down", space, "--discard", check=False)

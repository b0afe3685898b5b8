"""A node does not repeat its flush into a deleted directory."""

import pytest

import rostrum
from harness import find_processes, remove_directory, run_cli, wait_until


@pytest.mark.parametrize("names", [["space", "data"], ["space"]], ids=["with_data", "control"])
def test_nodes_exit_after_the_deletion(disk_directory, names):
    space = f"--space={disk_directory}/space"
    sizes = ["--ram=64MB", "--disk=256MB", f"--data-dir={disk_directory}/data"]
    run_cli("up", space, "--nodes=3", *sizes)
    with rostrum.connect(disk_directory / "space") as client:
        client.put("field/0", bytes(1 << 20))
    assert len(find_processes(space)) == 3
    for name in names:
        remove_directory(disk_directory / name)
    wait_until(lambda: not find_processes(space), 40, "the exit of the nodes")

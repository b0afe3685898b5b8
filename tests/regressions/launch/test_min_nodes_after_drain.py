"""Drains do not make the saved --min-nodes unattainable."""

import pytest

from harness import run_cli


@pytest.mark.parametrize("options", [["--min-nodes=4"], []], ids=["min_nodes", "control"])
def test_up_resumes_a_drained_space(disk_directory, options):
    space = f"--space={disk_directory}/space"
    sizes = ["--ram=64MB", "--disk=256MB", f"--data-dir={disk_directory}/data"]
    try:
        run_cli("up", space, "--nodes=5", *sizes, *options)
        for name in ("n4", "n3"):
            run_cli("drain", space, name)
        run_cli("down", space)
        run_cli("up", space)
    finally:
        run_cli("down", space, "--discard", check=False)

"""A failed `up` that adds no node does not change the saved options."""

import pytest

from harness import run_cli


@pytest.mark.parametrize("has_failed_up", [True, False], ids=["failed_up", "control"])
def test_up_resumes_the_space(disk_directory, has_failed_up):
    space = f"--space={disk_directory}/space"
    sizes = ["--ram=64MB", "--disk=256MB", f"--data-dir={disk_directory}/data"]
    try:
        run_cli("up", space, "--nodes=5", *sizes)
        run_cli("down", space)
        if has_failed_up:
            assert run_cli("up", space, "--nodes=1", "--timeout=3s", check=False).returncode
        run_cli("up", space)
    finally:
        run_cli("down", space, "--discard", "--timeout=5s", check=False)

"""A node's log stays in the space directory, whatever its name is."""

import pytest

pytestmark = pytest.mark.tmpfs


def check_log_stays_in_the_space(cluster, name):
    outside_path = cluster.directory / "notes.log"
    outside_path.write_text("text of the user\n")
    options = ["--ram=16MB", "--listen=127.0.0.1", f"--data-dir={cluster.directory}/data"]
    if cluster.run_cli("node", "--detach", f"--name={name}", *options, check=False).returncode == 0:
        cluster.run_cli("node", "--stop", f"--name={name}")
    assert outside_path.read_text() == "text of the user\n"


def test_a_name_with_slashes_stays_in_the_log_directory(start_cluster):
    check_log_stays_in_the_space(start_cluster(3), "../../notes")

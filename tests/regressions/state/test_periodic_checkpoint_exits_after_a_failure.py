"""`checkpoint --every` continues after its working directory is deleted."""

import pytest

from background import start_checkpoint

pytestmark = pytest.mark.tmpfs


def check_command_keeps_running(cluster, checkpoint_path):
    cluster.connect().put("field/0", b"state")
    (working_directory := cluster.directory / "stage").mkdir()
    options = {"cwd": working_directory}
    with start_checkpoint(cluster, checkpoint_path, "--every=1s", **options) as process:
        try:
            assert process.stdout.readline().startswith("Saved")
            working_directory.rmdir()
            cluster.connect().put("other/0", b"state")
            assert any(line.startswith("Saved 2 streams") for line in process.stdout)
        finally:
            process.kill()


def test_command_outlasts_its_working_directory(start_cluster):
    check_command_keeps_running(start_cluster(3), "../checkpoint")

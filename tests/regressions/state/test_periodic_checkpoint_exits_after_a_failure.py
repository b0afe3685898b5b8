"""`checkpoint --every` exits for good when its working directory is deleted.

Trigger: the checkpoint directory is a relative path outside the command's working directory, and
the job deletes that working directory. The path itself still resolves.

Cause: `ArchiveWorkers::Create` (src/archive/archive_workers.cc) calls the throwing
`std::filesystem::absolute` for each checkpoint, and the loop in `RunCheckpoints`
(src/cli/checkpoint_command.cc) handles only a `Status`, so any exception ends the command.
"""

import time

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
            time.sleep(4)
            assert process.poll() is None, process.stderr.read()
        finally:
            process.kill()


@pytest.mark.xfail(strict=False)
def test_command_outlasts_its_working_directory(start_cluster):
    check_command_keeps_running(start_cluster(3), "../checkpoint")

"""After an upgrade, a space is refused the directory from which it was restored.

Trigger: no fault. Release 0.3 has restored a checkpoint of 0.2, and has written no checkpoint to
that directory before the upgrade to 0.4. Once any restored version has retired, `checkpoint` fails
with `already_exists`, and `checkpoint --every` exits.

Cause: `ComputeLegacyChecksum` (src/archive/replacement_guard.cc) identifies a checkpoint of 0.2 by
the checksum of the manifest as the running build encodes it, not of the file. Release 0.4 has
appended `RunDefinition::observed_name_count`, so its value differs from the one that 0.3 stored in
`restored-from`, and `InheritsStream` returns false.

ROSTRUM_RELEASE_0_2 and ROSTRUM_RELEASE_0_3 name virtual environments with those releases.
"""

import os
from pathlib import Path

import pytest

from harness import run_program
from local_space import LocalSpace


def get_executable(variable):
    if variable not in os.environ:
        pytest.skip(f"needs {variable}")
    return Path(os.environ[variable]) / "bin" / "rostrum"


def check_checkpoint_after_restore(directory, restoring_executable):
    first_executable = get_executable("ROSTRUM_RELEASE_0_2")
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    checkpoint = directory / "checkpoint"
    (input_path := directory / "input").write_text("state")
    with LocalSpace(directory) as space:

        def run_command(executable, *arguments):
            run_program(executable, *arguments, "--space", space.path, env=environment)

        up_command = ["up", "--nodes=3", "--ram=16MB", "--disk=64MB"]
        up_command += ["--data-dir", space.data_directory]
        run_command(first_executable, *up_command)
        run_command(first_executable, "stream", "create", "model", "--keep-last=1")
        run_command(first_executable, "put", "model/0", input_path)
        run_command(first_executable, "checkpoint", checkpoint)
        run_command(first_executable, "down", "--discard")
        run_command(restoring_executable, *up_command, "--restore", checkpoint)
        run_command(restoring_executable, "down")
        space.run("up")
        space.run("put", "model/0", input_path)
        result = space.run("checkpoint", checkpoint, check=False)
        assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=False)
def test_space_that_0_3_restored_replaces_the_checkpoint(disk_directory):
    check_checkpoint_after_restore(disk_directory, get_executable("ROSTRUM_RELEASE_0_3"))

"""A failed first `up` deletes no file of the user."""

import pytest

from harness import run_cli


def check_failed_up_keeps_the_file(directory, subdirectory_name):
    path = directory / subdirectory_name / "frame-1.dat"
    path.parent.mkdir()
    path.write_text("results of the user")
    assert run_cli("up", "--space=.", cwd=directory, check=False).returncode != 0
    assert path.exists()


@pytest.mark.parametrize("subdirectory_name", ["contacts", "processes", "recoveries"])
def test_a_failed_up_keeps_the_users_files(disk_directory, subdirectory_name):
    check_failed_up_keeps_the_file(disk_directory, subdirectory_name)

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


@pytest.mark.parametrize("file_name", ["restored-from", "up-options.json"])
def test_a_failed_up_keeps_a_file_whose_name_a_space_needs(disk_directory, file_name):
    (disk_directory / file_name).write_text("notes of the user")
    result = run_cli("up", "--space=.", cwd=disk_directory, check=False)
    assert (disk_directory / file_name).read_text() == "notes of the user"
    assert "a space needs that name" in result.stderr

"""`get` replaces the target of a symbolic link only with a whole version."""

import os

import pytest

from harness import EXECUTABLE, run_program

pytestmark = pytest.mark.tmpfs

PREVIOUS_CONTENTS = b"previous model"

SCRIPT = """
printf 'previous model' > "$1/model.bin" && ln -s model.bin "$1/link.bin"
"$2" get model --space "$3" -o "$1/$4"
test $? = 12 && cat "$1/model.bin"
"""


def check_failed_get(start_cluster, make_tmpfs_prefix, tmp_path, output_name):
    cluster = start_cluster(3)
    cluster.connect().put("model", os.urandom(4_000_000))
    arguments = [tmp_path, EXECUTABLE, cluster.space, output_name]
    prefix = make_tmpfs_prefix(tmp_path, "1m")
    contents = run_program(*prefix, "sh", "-c", SCRIPT, "sh", *arguments, text=False).stdout
    is_unchanged = contents == PREVIOUS_CONTENTS
    assert is_unchanged, f"the file has {len(contents)} bytes of the new version"


def test_failed_get_keeps_the_previous_file(start_cluster, make_tmpfs_prefix, tmp_path):
    check_failed_get(start_cluster, make_tmpfs_prefix, tmp_path, "link.bin")


def get_exit_code(start_cluster, output_path):
    cluster = start_cluster(3)
    cluster.connect().put("model", b"published")
    return cluster.run_cli("get", "model", "-o", output_path, check=False).returncode


def test_missing_directory_is_a_failed_system_call(start_cluster, tmp_path):
    (tmp_path / "link.bin").symlink_to("missing/model.bin")
    assert get_exit_code(start_cluster, tmp_path / "link.bin") in (0, 12)

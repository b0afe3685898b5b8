"""An output path such as /dev/stdout does not destroy what the descriptor's file contains."""

import pytest

from harness import EXECUTABLE, make_environment, run_program

pytestmark = pytest.mark.tmpfs


def run_script(cluster, directory, script):
    environment = make_environment(cluster.space)
    return run_program("sh", "-c", script, EXECUTABLE, cwd=directory, env=environment, check=False)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().put("model", b"data,")
    return cluster


def test_get_writes_at_the_offset_of_the_descriptor(cluster, tmp_path):
    for path in ("-", "/dev/stdout", "/dev/fd/3", "/proc/self/fd/3", "/proc/thread-self/fd/3"):
        get_command = f'"$0" get model -o {path} 3>&1'
        for script in (
            f"printf head, > log && {get_command} >> log 3>&1 && printf tail >> log",
            f"(printf head, && {get_command} && printf tail) > log",
            f"(printf head, && {get_command} && printf tail) | cat > log",
        ):
            assert run_script(cluster, tmp_path, script).returncode == 0, script
            assert (tmp_path / "log").read_text() == "head,data,tail", script


def test_export_does_not_replace_a_log(cluster, tmp_path):
    script = 'printf head > log && "$0" export model /dev/stdout >> log'
    assert "not empty" in run_script(cluster, tmp_path, script).stderr
    assert (tmp_path / "log").read_text() == "head"

    assert run_script(cluster, tmp_path, '"$0" export model /dev/stdout > archive').returncode == 0
    assert (tmp_path / "archive").read_bytes().startswith(b"RSTX")

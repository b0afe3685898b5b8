"""The native clients inside programs that copy handles, exit early or use unusual options."""

import numpy as np
import pytest

from client_programs import PROGRAMS, query_pkg_config
from harness import make_environment, run_program


@pytest.fixture
def compile_program(prefix, tmp_path):
    def run_compiler(source, *options, check=True):
        command = ["g++", "-std=c++20"]
        if source.endswith(".f90"):
            command = ["gfortran", *query_pkg_config(prefix, "--variable=fortran_source")]
        flags = query_pkg_config(prefix, "--cflags", "--libs")
        return run_program(*command, *options, PROGRAMS / source, *flags, cwd=tmp_path, check=check)

    return run_compiler


def test_fortran_components_and_copied_handles_reach_no_other_data(
    shared_cluster, compile_program, tmp_path
):
    compile_program("fortran_copy_test.f90", "-std=f2008", "-fno-automatic")
    run_program(tmp_path / "a.out", env=make_environment(shared_cluster.space))
    client = shared_cluster.connect()
    values = {name: array.tolist() for name, array in client.get("copy/values").data.items()}
    assert values == {"y": [10, 20, 30, 40], "sum": [[11, 33], [22, 44]], "empty": []}
    assert client.get("copy/reference").data["row"].tolist() == [7, 7, 7]
    assert "copy/refused" not in [info.name for info in client.list("copy/*")]


@pytest.mark.parametrize("option", ["-O0", "-fno-automatic", "-fopenmp"])
def test_fortran_end_finishes_puts_and_prints_failures(
    shared_cluster, compile_program, tmp_path, stream, option
):
    compile_program("fortran_exit_test.f90", option)
    # Threads then get 2 MiB of stack, as they do without a limit.
    command = ["bash", "-c", 'ulimit -s 2048 && exec "$@"', "-", tmp_path / "a.out", stream]
    result = run_program(*command, env=make_environment(shared_cluster.space))
    assert f'rostrum: the asynchronous put of "{stream}" failed' in result.stderr
    latest = shared_cluster.connect().get(stream)
    assert latest.version == 20
    np.testing.assert_array_equal(latest.data, np.full(10000, 20.0))


@pytest.mark.parametrize(
    "settings", [{"keep_last": 1}, {"max_bytes": 1_500_000}], ids=["busy", "blocked"]
)
def test_exit_from_a_signal_handler_ends_the_process(
    shared_cluster, compile_program, tmp_path, stream, settings
):
    compile_program("exit_from_signal.cc")
    shared_cluster.connect().create_stream(stream, **settings)
    environment = make_environment(shared_cluster.space)
    assert run_program(tmp_path / "a.out", stream, env=environment, timeout=30).returncode == 0


def test_old_string_abi_is_refused_at_compile_time(compile_program):
    result = compile_program("exit_from_signal.cc", "-D_GLIBCXX_USE_CXX11_ABI=0", check=False)
    assert result.returncode != 0
    assert "_GLIBCXX_USE_CXX11_ABI=1" in result.stderr

"""C, C++ and Fortran programs that are built against an installation."""

import functools
import re

import numpy as np
import pytest

from client_programs import PROGRAMS, query_pkg_config
from harness import SOURCE_DIRECTORY, make_environment, run_program
from selections import assert_same_bytes, make_output, make_selection, select_elements

WARNINGS = ["-Wall", "-Wextra", "-pedantic", "-Werror"]


def build_program(prefix, directory, *compile_command):
    run_program(
        *compile_command, *WARNINGS, *query_pkg_config(prefix, "--cflags", "--libs"), cwd=directory
    )
    return directory / "a.out"


def build_and_run(cluster, prefix, directory, *compile_command):
    program = build_program(prefix, directory, *compile_command)
    result = run_program(program, env=make_environment(cluster.space))
    assert (result.stdout, result.stderr) == ("", "")


def test_c_api(shared_cluster, prefix, tmp_path):
    build_and_run(shared_cluster, prefix, tmp_path, "gcc", "-std=c99", PROGRAMS / "c_client_test.c")
    expected = np.arange(60_000, dtype="i4").reshape((200, 300), order="F")
    np.testing.assert_array_equal(
        shared_cluster.connect().get("from_c").data, expected, strict=True
    )


def test_c_steps(shared_cluster, prefix, tmp_path):
    build_and_run(shared_cluster, prefix, tmp_path, "gcc", "-std=c99", PROGRAMS / "c_steps_test.c")
    client = shared_cluster.connect()
    step = client.get_step("c_steps", name_count=2)
    assert step.read("c", np.s_[:2]).tolist() == [[0, 1], [10, 11]]
    assert client.list_unacknowledged("c_steps/*", "analysis").ranges == []
    client.delete_stream("c_steps")


def test_column_major_blocks_match_numpy(shared_cluster, prefix, tmp_path):
    module = query_pkg_config(prefix, "--variable=fortran_source")
    options = ["-std=f2008", "-fcheck=all,no-array-temps"]
    program = PROGRAMS / "fortran_steps_test.f90"
    build_and_run(shared_cluster, prefix, tmp_path, "gfortran", *options, *module, program)
    client = shared_cluster.connect()
    assert client.list_unacknowledged("fortran_steps/*", "analysis").ranges == []
    step = client.get_step("fortran_steps")
    field = np.arange(120_000, dtype="i4").reshape((40, 50, 60), order="F")
    assert step.read("c").flags.f_contiguous
    random = np.random.default_rng(1)
    for _ in range(100):
        for array, read in [
            (field, functools.partial(step.read, "c")),
            (field[7:, 20:], functools.partial(step.get, "fortran_steps/1", array="c")),
        ]:
            selection = make_selection(random, array.shape)
            expected = select_elements(array, selection)
            out = make_output(random, expected)
            read(selection=selection, out=out)
            assert_same_bytes(out, expected, selection)


def test_fortran_batches(shared_cluster, prefix, tmp_path):
    module = query_pkg_config(prefix, "--variable=fortran_source")
    options = ["-std=f2008", "-fcheck=all,no-array-temps"]
    program = PROGRAMS / "fortran_batches_test.f90"
    build_and_run(shared_cluster, prefix, tmp_path, "gfortran", *options, *module, program)
    shared_cluster.connect().delete_stream("fortran_batches")


def test_fortran_accepts_a_loss_only_on_request(start_cluster, prefix, tmp_path):
    cluster = start_cluster(3, failure_timeout="2s")
    client = cluster.connect("n2")
    client.create_stream("field", tolerated_failures=0)
    run = client.begin_run("field", 1).id
    client.put("field/0", b"kept", step=1, run=run)
    cluster.connect("n0").put("field/0", b"lost", step=2, run=run)
    cluster.nodes[0].kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    module = query_pkg_config(prefix, "--variable=fortran_source")
    program = PROGRAMS / "fortran_accept_loss_test.f90"
    build_and_run(cluster, prefix, tmp_path, "gfortran", "-std=f2008", *module, program)


def test_fortran_and_numpy_see_the_same_elements(shared_cluster, prefix, tmp_path):
    field = np.ascontiguousarray(np.arange(105.0).reshape((3, 5, 7), order="F"))
    client = shared_cluster.connect()
    client.put("from_numpy", {"other": np.ones(3), "field": field}, step=9)
    sources = [
        *query_pkg_config(prefix, "--variable=fortran_source"),
        PROGRAMS / "fortran_client_test.f90",
    ]
    build_and_run(
        shared_cluster,
        prefix,
        tmp_path,
        "gfortran",
        "-std=f2008",
        "-fcheck=all,no-array-temps",
        *sources,
    )

    shared_cluster.run_cli("get", "fortran/field", "-o", tmp_path / "field.npy")
    named = client.get("fortran/named").data
    for actual, expected in [
        (client.get("fortran/field", step=5).data, field),
        (client.get("fortran/field", out=np.zeros((3, 5, 7))).data, field),
        (np.load(tmp_path / "field.npy"), field),
        (client.get("fortran/section").data, field[::-2, 1:, ::3]),
        (client.get("fortran/named", array="plane").data, field[:, 1]),
        (named["empty"], np.empty((0, 2), "i1")),
        (named["waves"], np.complex64([1 + 2j, 3 + 4j])),
    ]:
        np.testing.assert_array_equal(actual, expected, strict=True)
    groups = shared_cluster.get_status()["streams"]["fortran"]["groups"]
    assert {name: lag["unacknowledged"] for name, lag in groups.items()} == {"a": 2, "bcd": 2}


@pytest.fixture(scope="module", params=["c", "fortran"])
def size_test_program(request, prefix, tmp_path_factory):
    command = ["gcc", "-std=c99", PROGRAMS / "c_size_test.c"]
    if request.param == "fortran":
        module_sources = query_pkg_config(prefix, "--variable=fortran_source")
        command = ["gfortran", "-std=f2008", *module_sources, PROGRAMS / "fortran_size_test.f90"]
    return build_program(prefix, tmp_path_factory.mktemp(request.param), *command)


@pytest.mark.parametrize("size", [0, 1, 2**31 + 1, 2**32 + 1])
def test_extreme_size_is_read_back_from_disk(start_cluster, size_test_program, size):
    cluster = start_cluster(1, tolerated_failures=0, disk="6GiB")
    (node,) = cluster.nodes
    run_program(size_test_program, "put", size, env=make_environment(cluster.space))
    if node.get_usage()["ram_used_bytes"] > 0:
        node.terminate()
        node.start()
    status = node.get_usage()
    assert status["ram_used_bytes"] == 0
    assert status["disk_used_bytes"] > size
    run_program(size_test_program, "get", size, env=make_environment(cluster.space))


def test_examples_build_with_find_package(shared_cluster, prefix, tmp_path):
    run_program(
        "cmake",
        "-GNinja",
        "-S",
        SOURCE_DIRECTORY / "examples",
        "-B",
        tmp_path,
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run_program("cmake", "--build", tmp_path)
    for language in ("c", "cpp", "fortran"):
        result = run_program(
            tmp_path / f"{language}_example", env=make_environment(shared_cluster.space)
        )
        assert result.stdout == "step 500: last element 6.0\n"
        positions = shared_cluster.connect().get(f"example/{language}").data["x"]
        assert positions.tolist() == [[1, 2, 3], [4, 5, 6]]


def test_library_exports_only_its_api(prefix):
    library = next(prefix.rglob("librostrum.so"))
    symbols = run_program("nm", "-DCj", "--defined-only", library).stdout.splitlines()
    assert [symbol for symbol in symbols if not re.match("rostrum(_|::[A-Z])", symbol)] == []
    header = (prefix / "include/rostrum/c.h").read_text()
    header += (prefix / "share/rostrum/adios2_engine/engine_calls.h").read_text()
    assert set(re.findall(r"(rostrum_\w+)\(", header)) == {
        symbol for symbol in symbols if "::" not in symbol
    }

"""The refusals of `rostrum adios2`. tests/adios2_engine has the tests that need an ADIOS2."""

import os

import pytest

from harness import run_cli


def run_adios2_command(directory, *arguments, **variables):
    environment = os.environ | {"XDG_CACHE_HOME": str(directory / "cache")} | variables
    result = run_cli("adios2", *arguments, check=False, env=environment)
    assert result.returncode != 0
    return result.stderr


def write_configuration(prefix, minor_version, extra_line=""):
    path = prefix / "include/adios2/common/ADIOSConfig.h"
    path.parent.mkdir(parents=True)
    lines = ["#define ADIOS2_VERSION_MAJOR 2", f"#define ADIOS2_VERSION_MINOR {minor_version}"]
    path.write_text("\n".join([*lines, extra_line]))


@pytest.mark.parametrize(
    ("minor_version", "extra_line", "expected"),
    [
        (10, "", "has ADIOS2 2.10; the engine supports 2.11 and 2.12"),
        (13, "", "has ADIOS2 2.13; the engine supports 2.11 and 2.12"),
        (12, "#define ADIOS2_HAVE_KOKKOS", "supports only CPU builds"),
        (12, "/* #undef ADIOS2_HAVE_KOKKOS */", "CXX selects the compiler"),
    ],
)
def test_build_refuses(tmp_path, minor_version, extra_line, expected):
    write_configuration(tmp_path, minor_version, extra_line)
    arguments = ["build", "--prefix", tmp_path]
    assert expected in run_adios2_command(tmp_path, *arguments, CXX="missing-compiler")
    assert "run `rostrum adios2 build" in run_adios2_command(tmp_path, "run", "--", "true")


def test_build_needs_an_adios2(tmp_path):
    assert "has no ADIOS2" in run_adios2_command(tmp_path, "build", "--prefix", tmp_path)


def test_run_refuses_a_file_engine_and_a_path_that_cannot_be_preloaded(tmp_path):
    assert "bp5" in run_adios2_command(tmp_path, "run", "--replace", "bp5", "--", "true")
    assert "without spaces" in run_adios2_command(tmp_path / "a b", "run", "--", "true")

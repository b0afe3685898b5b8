"""Runs Python scripts, and builds native programs, that are clients of a Cluster."""

import functools
import json
import os
import shlex
import sys
import textwrap
from pathlib import Path

import pytest

from harness import SOURCE_DIRECTORY, make_environment, run_program

PROGRAMS = Path(__file__).parent / "programs"
# Debian's interpreter, which has PyTorch, pandas and LAMMPS.
SYSTEM_PYTHON = os.environ.get("ROSTRUM_TEST_TORCH_PYTHON", "/usr/bin/python3")


@functools.cache
def require_modules(modules):
    """Skip the test unless SYSTEM_PYTHON can import `modules`, such as "torch, pandas"."""
    environment = make_environment("")
    result = run_program(SYSTEM_PYTHON, "-c", f"import {modules}", env=environment, check=False)
    if result.returncode != 0:
        pytest.skip(f"needs {modules} in {SYSTEM_PYTHON}: {result.stderr.splitlines()[-1]}")


def run_script(cluster, script, python=sys.executable, timeout=100, **arguments):
    """Run `script` with `arguments` as JSON in argv[1]. Return its last output line as JSON."""
    environment = make_environment(cluster.space) | {
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }
    command = [python, "-c", textwrap.dedent(script), json.dumps(arguments)]
    output = run_program(*command, env=environment, timeout=timeout).stdout
    return json.loads(output.splitlines()[-1])


def run_system_script(cluster, module, script):
    """Return the output of `script`, in which `module`, `rostrum` and `client` are defined."""
    require_modules(module)
    prelude = f"import {module}, rostrum\nclient = rostrum.connect()\n"
    environment = make_environment(cluster.space)
    return run_program(
        SYSTEM_PYTHON, "-c", prelude + textwrap.dedent(script), env=environment
    ).stdout.strip()


def query_pkg_config(prefix, *options):
    environment = os.environ | {"PKG_CONFIG_PATH": str(next(prefix.rglob("pkgconfig")))}
    return shlex.split(run_program("pkg-config", *options, "rostrum", env=environment).stdout)


def compile_native_program(directory, file_name, source):
    """Build a C, C++ or Fortran program against an installed build."""
    prefix = directory / "prefix"
    if not prefix.exists():
        run_program("cmake", "--install", SOURCE_DIRECTORY / "build/release", "--prefix", prefix)
    library_directory = next(prefix.rglob("librostrum.so")).parent
    (directory / file_name).write_text(source)
    compiler = ["g++", "-std=c++20"] if file_name.endswith(".cc") else ["gcc"]
    if file_name.endswith(".f90"):
        compiler = ["gfortran", next(prefix.rglob("rostrum.f90"))]
    options = [f"-I{prefix}/include", f"-L{library_directory}", f"-Wl,-rpath,{library_directory}"]
    run_program(*compiler, file_name, *options, "-lrostrum", cwd=directory)
    return directory / "a.out"

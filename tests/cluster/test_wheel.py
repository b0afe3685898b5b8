"""The wheels of `make wheel`, installed offline into a new virtual environment."""

import os
import re
import sys

import pytest

from harness import SOURCE_DIRECTORY, run_program

WHEEL_DIRECTORY = SOURCE_DIRECTORY / "dist"
SYSTEM_LIBRARIES = {"libc", "libm", "libgcc_s", "libstdc++"}


@pytest.mark.skipif(not WHEEL_DIRECTORY.exists(), reason="`make test-wheel` runs this")
def test_wheel_is_self_contained(disk_directory):
    prefix = disk_directory / "environment"
    run_program(sys.executable, "-m", "venv", prefix)
    options = {
        "cwd": disk_directory,
        "env": {"PATH": f"{prefix}/bin:{os.defpath}", "ROSTRUM_SPACE": "space"},
    }
    run_program(
        "pip",
        "install",
        "--no-index",
        "--find-links",
        WHEEL_DIRECTORY,
        "rostrum-staging",
        **options,
    )

    (package,) = prefix.glob("lib/*/site-packages/rostrum")
    for name in (
        "py.typed",
        "_native.pyi",
        "include/rostrum/rostrum.f90",
        "lib/pkgconfig/rostrum.pc",
    ):
        assert (package / name).exists()
    binaries = [package / "bin/rostrum", package / "lib/librostrum.so", *package.glob("*.so")]
    dependencies = re.findall(r"(\S+)\.so\S* => (\S+)", run_program("ldd", *binaries).stdout)
    assert {
        name for name, path in dependencies if not path.startswith(str(package))
    } == SYSTEM_LIBRARIES

    script = (
        "import rostrum; c = rostrum.connect(); c.put('a', b'1' * 10**6); print(c.get('a').size)"
    )
    run_program("rostrum", "up", "--nodes=3", "--ram=16MB", "--data-dir=data", **options)
    try:
        assert run_program("python", "-c", script, **options).stdout == "1000000\n"
    finally:
        run_program("rostrum", "down", "--discard", **options)

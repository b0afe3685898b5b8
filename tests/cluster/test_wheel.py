"""The wheels of `make wheel` or `make host-wheel`, each installed offline outside the checkout."""

import json
import os
import re
import sys

import pytest

from harness import SOURCE_DIRECTORY, run_program
from test_bench import make_campaign_arguments

WHEEL_DIRECTORY = SOURCE_DIRECTORY / "dist"
PORTABLE_DIRECTORY = SOURCE_DIRECTORY / "build/portable"
SYSTEM_LIBRARIES = {"libc", "libm", "libgcc_s", "libstdc++"}
# Before release 2.34, these are separate from libc.
OLD_GLIBC_LIBRARIES = {"libdl", "libpthread", "librt"}


def check_portability(package, binaries, options):
    """Run a C client with glibc 2.28, and with no libstdc++ in its search path."""
    for binary in binaries:
        assert "libstdc++" not in run_program("readelf", "--dynamic", binary).stdout
        assert str(SOURCE_DIRECTORY) not in run_program("readelf", "--dynamic", binary).stdout
    licenses = {path.name for path in package.parent.glob("rostrum_staging-*/licenses/*")}
    assert {"LICENSE", "fmt", "isa-l", "libjemalloc", "libsodium", "nanobind"} <= licenses

    toolchain = PORTABLE_DIRECTORY / "toolchain"
    (compiler,) = toolchain.glob("bin/*-conda-linux-gnu-gcc")
    (loader,) = toolchain.glob("*/sysroot/lib64/ld-2.28.so")
    flags = [f"-I{package}/include", f"-L{package}/lib", "-lrostrum"]
    run_program(compiler, SOURCE_DIRECTORY / "examples/c/put_and_get.c", *flags, **options)
    (options["cwd"] / "libgcc_s.so.1").symlink_to(toolchain / "lib/libgcc_s.so.1")
    search_path = f"{loader.parent}:{package}/lib:."
    run_program(loader, "--inhibit-cache", "--library-path", search_path, "./a.out", **options)


@pytest.mark.parametrize(
    "wheel", sorted(WHEEL_DIRECTORY.glob("rostrum_staging-*.whl")), ids=lambda path: path.stem
)
def test_wheel_is_self_contained(disk_directory, wheel):
    is_portable = "manylinux_2_28" in wheel.name
    minor_version = re.search(r"-cp3(\d+)-", wheel.name)[1]
    python = PORTABLE_DIRECTORY / f"python3.{minor_version}/bin/python"
    prefix = disk_directory / "environment"
    run_program(python if is_portable else sys.executable, "-m", "venv", prefix)
    options = {
        "cwd": disk_directory,
        "env": {"PATH": f"{prefix}/bin:{os.defpath}", "ROSTRUM_SPACE": "space"},
    }
    run_program("pip", "install", "--no-index", "--find-links", WHEEL_DIRECTORY, wheel, **options)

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
    } - OLD_GLIBC_LIBRARIES == SYSTEM_LIBRARIES

    script = (
        "import rostrum; c = rostrum.connect(); c.put('a', b'1' * 10**6); print(c.get('a').size)"
    )
    run_program("rostrum", "up", "--nodes=3", "--ram=64MB", "--data-dir=data", **options)
    try:
        assert run_program("python", "-c", script, **options).stdout == "1000000\n"
        campaign = make_campaign_arguments(data_dir=disk_directory / "campaign")
        report = run_program("rostrum", *campaign, "--json", **options).stdout
        assert json.loads(report)["violations"] == []
        if is_portable:
            check_portability(package, binaries, options)
    finally:
        run_program("rostrum", "down", "--discard", **options)

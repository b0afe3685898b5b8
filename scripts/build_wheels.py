#!/usr/bin/env python3
"""Builds manylinux wheels into dist/, with the compiler and libraries of environment.yml."""

import argparse
import json
import os
import platform
import shutil
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/portable"
TOOLCHAIN = BUILD_DIRECTORY / "toolchain"
PYTHON_VERSIONS = ["3.10", "3.11", "3.12", "3.13", "3.14"]
# The conda packages whose code is in the wheel. python/CMakeLists.txt adds nanobind.
BUNDLED_PACKAGES = [
    "cli11",
    "fmt",
    "isa-l",
    "libboost-headers",
    "libjemalloc",
    "libsodium",
    "nlohmann_json",
    "spdlog",
    "tomlplusplus",
]


def create_environment(prefix: Path, *arguments: str) -> None:
    """Create a conda environment, unless an earlier build has completed an equal one."""
    stamp = prefix / "rostrum-specification"
    specification = f"{arguments}\n{(SOURCE_DIRECTORY / 'environment.yml').read_text()}"
    if stamp.exists() and stamp.read_text() == specification:
        return
    shutil.rmtree(prefix, ignore_errors=True)
    command = ["micromamba", "create", "--yes", "--quiet", f"--prefix={prefix}"]
    subprocess.run(
        [*command, "--override-channels", "--channel=conda-forge", *arguments], check=True
    )
    stamp.write_text(specification)


def collect_licenses(directory: Path) -> None:
    for package in BUNDLED_PACKAGES:
        (record,) = TOOLCHAIN.glob(f"conda-meta/{package}-[0-9]*.json")
        package_directory = Path(json.loads(record.read_text())["extracted_package_dir"])
        shutil.copytree(package_directory / "info/licenses", directory / package)
    shutil.copytree(TOOLCHAIN / "share/licenses/libstdc++", directory / "libstdc++")


def build_wheel(python_version: str, job_count: int, wheel_directory: Path) -> None:
    """Every version uses one build directory, so only the extension module is compiled again."""
    prefix = BUILD_DIRECTORY / f"python{python_version}"
    create_environment(prefix, f"python={python_version}", "pip")
    compiler_prefix = TOOLCHAIN / f"bin/{platform.machine()}-conda-linux-gnu-"
    environment = os.environ | {
        "CC": f"{compiler_prefix}gcc",
        "CXX": f"{compiler_prefix}g++",
        "PATH": f"{TOOLCHAIN}/bin:{os.environ['PATH']}",
        "PKG_CONFIG_LIBDIR": f"{TOOLCHAIN}/lib/pkgconfig",
        "CMAKE_PREFIX_PATH": str(TOOLCHAIN),
        "CMAKE_BUILD_PARALLEL_LEVEL": str(job_count),
        "SKBUILD_BUILD_DIR": str(BUILD_DIRECTORY / "objects"),
        "SKBUILD_CMAKE_DEFINE": f"ROSTRUM_BUNDLED_LICENSES={BUILD_DIRECTORY}/licenses",
    }
    command = [f"{prefix}/bin/python", "-m", "pip", "wheel", "--quiet", "--wheel-dir"]
    subprocess.run([*command, wheel_directory, SOURCE_DIRECTORY], env=environment, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("versions", nargs="*", default=PYTHON_VERSIONS, help="such as 3.12")
    arguments = parser.parse_args()
    if shutil.which("micromamba") is None:
        sys.exit("micromamba is not in PATH; install it, or run `make host-wheel`")
    output_directory = SOURCE_DIRECTORY / "dist"
    for directory in (output_directory, BUILD_DIRECTORY / "licenses"):
        shutil.rmtree(directory, ignore_errors=True)
    create_environment(TOOLCHAIN, f"--file={SOURCE_DIRECTORY}/environment.yml")
    collect_licenses(BUILD_DIRECTORY / "licenses")
    for version in arguments.versions:
        build_wheel(version, arguments.jobs, output_directory)

    # auditwheel refuses a wheel that needs a newer system, and otherwise tags it.
    tools = Path(sys.executable).parent
    environment = os.environ | {"PATH": f"{tools}:{os.environ['PATH']}"}
    tag = f"manylinux_2_28_{platform.machine()}"
    for wheel in list(output_directory.glob("rostrum_staging-*.whl")):
        command = ["auditwheel", "repair", "--only-plat", f"--plat={tag}", "--wheel-dir"]
        subprocess.run([*command, output_directory, wheel], env=environment, check=True)
        wheel.unlink()


if __name__ == "__main__":
    main()

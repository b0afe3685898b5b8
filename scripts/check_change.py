#!/usr/bin/env python3
"""Builds, lints and tests what differs from a commit, in the release build.

A changed source selects the unit tests of its module, and a changed test selects itself. With
--repeat, only the changed tests run, under CPU load and disk stalls.
"""

import argparse
import glob
import os
import re
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CPP_TEST = re.compile(r"^TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)\).*?^\}", re.MULTILINE | re.DOTALL)
PYTHON_TEST = re.compile(r"^(?:@.*\n(?:[ )].*\n)*)*def (test_\w+).*\n(?:[ )].*\n|\n+ .*\n)*", re.M)
PROGRAMS_BY_DIRECTORY = {
    "tests/golden": "golden",
    "tests/simulation/raft": "raft_simulation",
    "tests/simulation/runs": "run_simulation",
    "tests/simulation/system": "system_simulation",
}
# The code that has no unit tests.
PROCESS_TESTS_BY_PREFIX = {
    "fortran/": "tests/cluster/test_native_clients.py",
    "python/": "tests/cluster/test_python_*.py",
    "scripts/history_checker/": "tests/history",
    "src/archive/": "tests/cluster/test_archive.py",
    "src/c_api/": "tests/cluster/test_native_clients.py",
    "src/cli/": "tests/cluster/test_cli.py",
}


def list_changed_files(commit: str) -> list[str]:
    commands = [["diff", "--name-only", commit], ["ls-files", "--others", "--exclude-standard"]]
    outputs = [subprocess.check_output(["git", *command], text=True) for command in commands]
    return [file for file in "".join(outputs).splitlines() if Path(file).is_file()]


def find_changed_tests(commit: str, file: str, pattern: re.Pattern[str]) -> list[re.Match[str]]:
    """Return the tests of `file` that have changed, or all if only the code around them has."""
    command = ["git", "show", f"{commit}:{file}"]
    old_text = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    tests = list(pattern.finditer(Path(file).read_text()))
    return [test for test in tests if test[0] not in old_text] or tests


def find_program(file: str) -> str | None:
    """Return the name of the C++ test program that contains or tests `file`."""
    match = re.match(r"(?:src|tests/unit)/(\w+)/", file)
    if match and Path("tests/unit", match[1]).is_dir():
        return match[1]
    return PROGRAMS_BY_DIRECTORY.get(os.path.dirname(file))


def select_cpp_tests(commit: str, files: Iterable[str]) -> dict[str, set[str]]:
    """Return regular expressions of CTest names for each program."""
    patterns: dict[str, set[str]] = {}
    for file in files:
        if file.endswith((".cc", ".h")) and (program := find_program(file)):
            tests = find_changed_tests(commit, file, CPP_TEST)
            names = [rf".*{test[1]}\.{test[2]}" for test in tests] or [""]
            patterns.setdefault(program, set()).update(rf"^{program}\.{name}" for name in names)
    return patterns


def select_process_tests(commit: str, files: Iterable[str]) -> list[str]:
    test_ids: set[str] = set()
    for file in files:
        if re.fullmatch(r"tests/.*/test_\w+\.py", file):
            tests = find_changed_tests(commit, file, PYTHON_TEST)
            test_ids.update(f"{file}::{test[1]}" for test in tests)
        for prefix, pattern in PROCESS_TESTS_BY_PREFIX.items():
            if file.startswith(prefix):
                test_ids.update(glob.glob(pattern))
    return sorted(test_ids)


def plan_commands(commit: str, files: list[str], jobs: int, repeat_count: int) -> list[list[str]]:
    """Return the command that builds, followed by those that test."""
    patterns = select_cpp_tests(commit, files)
    test_ids = select_process_tests(commit, files)
    targets = [f"{program}_test" for program in patterns]
    if test_ids or not targets:
        targets += ["rostrum_executable", "librostrum.so", "_native"]
    commands = [["make", "build", "PRESET=release", f"JOBS={jobs}", f"TARGET={' '.join(targets)}"]]
    if patterns:
        ctest = ["ctest", "--preset=release", "--progress", "--parallel", str(jobs)]
        ctest += ["--repeat", f"until-fail:{repeat_count}"]
        commands.append([*ctest, "-R", "|".join(sorted(set().union(*patterns.values())))])
    if test_ids:
        pytest = [
            ".venv/bin/pytest",
            "--quiet",
            "-m",
            "not large",
            f"--numprocesses={min(jobs, 8)}",
        ]
        commands.append([*pytest, f"--repeat={repeat_count}", *test_ids])
    return commands


def run_commands(build: list[str], tests: list[list[str]]) -> int:
    """Run `build`, and after its success every test command. Return 1 after any failure."""
    exit_codes = [1] if subprocess.call(build) else [subprocess.call(test) for test in tests]
    return int(any(exit_codes))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--since", metavar="COMMIT", default="HEAD")
    parser.add_argument("--repeat", metavar="COUNT", type=int, default=1)
    parser.add_argument("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    os.chdir(ROOT)
    commit = subprocess.check_output(
        ["git", "merge-base", arguments.since, "HEAD"], text=True
    ).strip()
    files = list_changed_files(commit)
    if arguments.repeat > 1:
        files = [file for file in files if re.search(r"^tests/.*(/test_\w+\.py|_test\.cc)$", file)]
    if not files:
        print(f"Nothing to check differs from {arguments.since}.")
        return 0

    build, *tests = plan_commands(commit, files, arguments.jobs, arguments.repeat)
    if arguments.repeat > 1:
        stress = ["scripts/stress.py", f"--busy-loops={arguments.jobs}"]
        return run_commands(build, [stress + test for test in tests])
    lint = ["make", "lint", f"JOBS={arguments.jobs}", f"FILES=--since={commit}"]
    with subprocess.Popen(lint, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as linter:
        exit_code = run_commands(build, tests)
        sys.stdout.buffer.write(linter.communicate()[0])
    return exit_code or linter.returncode


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs the formatters and linters. clang-tidy needs a configured build/lint."""

import argparse
import concurrent.futures
import hashlib
import os
import re
import subprocess
import sys
from pathlib import Path

from translation_units import TranslationUnit, group_by_batch, read_translation_units, select_units

ROOT = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = Path("build/lint")
# The checks of .clang-tidy that ignore or misjudge a source that another file includes.
MAIN_FILE_CHECKS = [
    "bugprone-suspicious-include",
    "google-global-names-in-headers",
    "misc-unused-alias-decls",
    "misc-unused-using-decls",
    "readability-duplicate-include",
]
TYPE_DEFINITION = re.compile(
    r"(?:class|struct|enum class) (?:ROSTRUM_EXPORT )?(\w+) (?:final|:|\{)"
)
DIAGNOSTIC = re.compile(r"^\S*\s?(?:error: .*|note: \".*\" binds here)$", re.MULTILINE)


def list_git_files(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], text=True).splitlines()


def plan_clang_commands(files: list[str]) -> list[list[str]]:
    """Return the commands that check the C++ `files`, the longest first.

    Most of the time of a check goes into library headers, so the sources of a directory are checked
    as one translation unit. Each is also parsed alone, which finds missing includes.
    """
    units = read_translation_units(BUILD_DIRECTORY)
    coroutine_files = [
        file for file in files if re.search(r"co_(await|return)", Path(file).read_text())
    ]
    tidy = ["clang-tidy-16", "--quiet", "--config-file=.clang-tidy"]
    query = ["clang-query-16", "-f=scripts/coroutine_rules.query"]
    batch_checks = "--checks=" + ",".join(f"-{check}" for check in MAIN_FILE_CHECKS)
    source_checks = "--checks=-*," + ",".join(MAIN_FILE_CHECKS)
    batch_commands, source_commands = [], []
    for batch in group_by_batch(select_units(units, files)):
        if len(batch) == 1:
            batch_commands.append([*tidy, *format_arguments(batch)])
            continue
        batch_commands.append([*tidy, batch_checks, *format_arguments(batch)])
        for unit in batch:
            # The batch has parsed the templates that this source does not instantiate.
            arguments = [*format_arguments([unit]), "-fdelayed-template-parsing"]
            source_commands.append([*tidy, source_checks, *arguments])
    for batch in group_by_batch(select_units(units, coroutine_files)):
        batch_commands.append([*query, *format_arguments(batch)])
    return batch_commands + source_commands


def format_arguments(batch: list[TranslationUnit]) -> list[str]:
    """Return the arguments of a clang tool that parses `batch` as one translation unit."""
    path = Path(batch[0].source)
    if len(batch) > 1:
        text = "".join(f'#include "{ROOT / unit.source}"\n' for unit in batch)
        path = BUILD_DIRECTORY / "batches" / f"{hashlib.sha1(text.encode()).hexdigest()}.cc"
        path.parent.mkdir(exist_ok=True)
        path.write_text(text)
    return [str(path), "--", *batch[0].options, "-w"]  # g++ reports the compiler warnings.


def plan_commands(files: list[str], fix: bool) -> list[list[str]]:
    cpp_files = [file for file in files if file.endswith((".c", ".cc", ".h"))]
    python_files = [file for file in files if file.endswith((".py", ".pyi"))]
    commands = []
    if python_files and fix:
        commands.append([".venv/bin/ruff", "check", "--fix-only", *python_files])
        commands.append([".venv/bin/ruff", "format", *python_files])
    elif python_files:
        commands.append([".venv/bin/ruff", "check", "--output-format=concise", *python_files])
        commands.append([".venv/bin/ruff", "format", "--check", *python_files])
        commands.append([".venv/bin/mypy"])
    if cpp_files and fix:
        commands.append(["clang-format-16", "-i", *cpp_files])
    elif cpp_files:
        commands.append(
            ["clang-format-16", "--dry-run", "--Werror", "--ferror-limit=1", *cpp_files]
        )
        commands += plan_clang_commands(cpp_files)
    return commands


def find_duplicate_types() -> list[str]:
    """Find types with the same qualified name, whose inline members the linker would merge."""
    first_files: dict[str, str] = {}
    findings = []
    for file in list_git_files("ls-files", "*.cc", "*.h"):
        namespaces: list[str] = []
        for line in Path(file).read_text().splitlines() if Path(file).exists() else []:
            if match := re.fullmatch(r"namespace ([\w:]*) ?\{", line):
                namespaces.append(match[1])
            elif line.startswith("}  // namespace"):
                del namespaces[-1:]
            elif all(namespaces) and (match := TYPE_DEFINITION.match(line)):
                name = "::".join([*namespaces, match[1]])
                if first_files.setdefault(name, file) != file:
                    findings.append(f"{file}: error: {name} is also defined in {first_files[name]}")
    return findings


def collect_findings(command: list[str]) -> list[str]:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    output = (result.stdout + result.stderr).replace(f"{ROOT}/", "")
    # clang-query exits with 0 even if it finds a match.
    findings = DIAGNOSTIC.findall(output) or (
        [output or f"{command} failed"] if result.returncode else []
    )
    return [
        re.sub(r'note: "(.*)" binds here', r"error: \1 [coroutine-rules]", text)
        for text in findings
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=os.path.abspath, help="files or directories")
    parser.add_argument("--since", metavar="COMMIT", help="only files that differ from COMMIT")
    parser.add_argument("--fix", action="store_true", help="only format, in place")
    parser.add_argument("-j", "--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    os.chdir(ROOT)
    os.nice(19)

    tracked = (
        ["diff", "--name-only", "--merge-base", arguments.since]
        if arguments.since
        else ["ls-files"]
    )
    files = list_git_files(*tracked, "--", *arguments.paths)
    files += list_git_files("ls-files", "--others", "--exclude-standard", "--", *arguments.paths)
    commands = plan_commands([file for file in files if Path(file).is_file()], arguments.fix)

    reported = set() if arguments.fix else set(find_duplicate_types())
    for finding in sorted(reported):
        print(finding)
    with concurrent.futures.ThreadPoolExecutor(1 if arguments.fix else arguments.jobs) as pool:
        for findings in pool.map(collect_findings, commands):
            for finding in sorted(set(findings) - reported):
                print(finding, flush=True)
            reported.update(findings)
    print(f"lint: {len(reported)} findings in {len(files)} files")
    return 1 if reported else 0


if __name__ == "__main__":
    sys.exit(main())

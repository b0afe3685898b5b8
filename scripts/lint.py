#!/usr/bin/env python3
"""Runs the formatters and linters. clang-tidy needs a configured build/lint."""

import argparse
import concurrent.futures
import json
import os
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = "build/lint"
CLANG_OPTIONS = ["-p", BUILD_DIRECTORY, "--extra-arg=-w"]  # g++ reports the compiler warnings.
TYPE_DEFINITION = re.compile(
    r"(?:class|struct|enum class) (?:ROSTRUM_EXPORT )?(\w+) (?:final|:|\{)"
)
DIAGNOSTIC = re.compile(r"^\S*\s?(?:error: .*|note: \".*\" binds here)$", re.MULTILINE)


def list_git_files(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], text=True).splitlines()


def find_translation_units(files: list[str]) -> list[str]:
    """Return the compiled files among `files`, and one that includes each header."""
    commands = json.loads(Path(BUILD_DIRECTORY, "compile_commands.json").read_text())
    paths = sorted(os.path.relpath(command["file"]) for command in commands)
    texts = {path: Path(path).read_text() for path in paths if Path(path).exists()}
    units = texts.keys() & files
    for header in (Path(file) for file in files if file.endswith(".h")):
        users = [path for path in texts if f'{header.parent.name}/{header.name}"' in texts[path]]
        if users and units.isdisjoint(users):
            units.add(users[0])
    return sorted(units, key=lambda path: -len(texts[path]))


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
        coroutine_files = [
            file for file in cpp_files if re.search(r"co_(await|return)", Path(file).read_text())
        ]
        for unit in find_translation_units(cpp_files):
            commands.append(["clang-tidy-16", "--quiet", *CLANG_OPTIONS, unit])
        for unit in find_translation_units(coroutine_files):
            commands.append(
                ["clang-query-16", "-f=scripts/coroutine_rules.query", *CLANG_OPTIONS, unit]
            )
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
    os.nice(15)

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

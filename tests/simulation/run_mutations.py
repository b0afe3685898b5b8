#!/usr/bin/env python3
"""Checks that the simulators detect each bug of mutations.toml, in a copy of the source."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import tomllib

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Mutation:
    name: str
    file: str
    original: str
    replacement: str
    program: str = "raft_simulation_test"
    test: str = "CoreSimulationTest.*"

    def mutate_text(self, text: str) -> str:
        pattern = r"\s+".join(map(re.escape, self.original.split()))
        mutated_text, match_count = re.subn(pattern, lambda _: self.replacement, text)
        if match_count != 1:
            sys.exit(f"{self.name}: `original` occurs {match_count} times in {self.file}, not once")
        return mutated_text


@dataclass(frozen=True)
class Failure:
    seed: str
    message: str


def load_mutations() -> dict[str, Mutation]:
    definitions = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    return {name: Mutation(name, **fields) for name, fields in definitions.items()}


def copy_source(destination: Path) -> None:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines():
        (destination / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, destination / name)


def find_failure(source: Path, mutation: Mutation, seeds: str, job_count: int) -> Failure | None:
    """Returns the first failing seed and its message, or None if every seed passes."""
    subprocess.run(
        ["cmake", "--build", "build", "--target", mutation.program, "--parallel", str(job_count)],
        cwd=source,
        check=True,
        stdout=subprocess.DEVNULL,
    )
    result = subprocess.run(
        [source / "build/bin" / mutation.program, f"--gtest_filter={mutation.test}"],
        env={**os.environ, "ROSTRUM_SEEDS": seeds},
        capture_output=True,
        text=True,
        check=False,
    )
    output = result.stdout + result.stderr
    failure = re.search(r"(.*)\n+(?:Google Test trace:\n.*)?Reproduce with \w+=(\d+)", output)
    if failure:
        return Failure(seed=failure[2], message=failure[1])
    if failed_test := re.search(r"\[  FAILED  \] ([\w/]+\.\w+)", output):
        return Failure(seed="1", message=failed_test[1])  # A unit test ignores the seed.
    result.check_returncode()
    return None


def main() -> int:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=mutations, metavar="NAME")
    parser.add_argument("--seeds", type=int, default=100_000, help="the most seeds per mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="parallel compilations")
    arguments = parser.parse_args()

    names = arguments.only or list(mutations)
    failures: dict[Mutation, Failure] = {}
    with tempfile.TemporaryDirectory(prefix="rostrum-mutations-") as directory:
        source = Path(directory)
        copy_source(source)
        subprocess.run(
            ["cmake", "-B", "build", "-G", "Ninja", "-DCMAKE_CXX_FLAGS=-w"],
            cwd=source,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for name in names:
            mutation = mutations[name]
            path = source / mutation.file
            original_text = path.read_text()
            path.write_text(mutation.mutate_text(original_text))
            failure = find_failure(source, mutation, f"1-{arguments.seeds}", arguments.jobs)
            path.write_text(original_text)
            if failure:
                failures[mutation] = failure
            outcome = f"seed {failure.seed}: {failure.message}" if failure else "NOT DETECTED"
            print(f"{name}: {outcome}", flush=True)
        for mutation, failure in failures.items():
            if find_failure(source, mutation, failure.seed, arguments.jobs):
                sys.exit(f"{mutation.name}: seed {failure.seed} also fails without the mutation")
    return 0 if len(failures) == len(names) else 1


if __name__ == "__main__":
    sys.exit(main())

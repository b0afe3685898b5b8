"""Times a 30 MB hand-off from C++, C and Fortran in alternating rounds, with build/release."""

import argparse
import os
import statistics
import subprocess
import tempfile
from pathlib import Path

SOURCES = Path(__file__).resolve().parent
BUILD = SOURCES.parents[1] / "build/release"
COMPILE_COMMANDS = {
    "C++": ["g++", "-std=c++20", SOURCES / "handoff.cc"],
    "C": ["gcc", SOURCES / "handoff.c"],
    "Fortran": ["gfortran", BUILD / "fortran/rostrum.f90", SOURCES / "handoff.f90"],
    "transposed": ["g++", "-std=c++20", "-DTRANSPOSE", SOURCES / "handoff.cc"],
}
LIBRARY_OPTIONS = [
    f"-I{SOURCES.parents[1]}/include",
    f"-L{BUILD}/src",
    f"-Wl,-rpath,{BUILD}/src",
    "-lrostrum",
]
WARM_UP_COUNT = 10


def run_cli(*arguments: str) -> None:
    subprocess.check_call([BUILD / "bin/rostrum", *arguments], stdout=subprocess.DEVNULL)


def measure_median_time(language: str) -> float:
    run_cli("stream", "create", "field", "--keep-last=1")
    times = subprocess.check_output([f"./{language}"]).split()
    run_cli("stream", "delete", "field")
    return statistics.median(map(float, times[WARM_UP_COUNT:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=20)
    round_count = parser.parse_args().rounds
    languages = list(COMPILE_COMMANDS)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        os.chdir(directory)
        os.environ["ROSTRUM_SPACE"] = "space"
        for language, command in COMPILE_COMMANDS.items():
            subprocess.check_call([*command, "-O2", *LIBRARY_OPTIONS, "-o", language])
        run_cli("up", "--nodes=3", "--ram=512MB", "--data-dir=data")
        try:
            orders = [
                languages[index % 4 :] + languages[: index % 4] for index in range(round_count)
            ]
            rounds = [
                {language: measure_median_time(language) for language in order} for order in orders
            ]
        finally:
            run_cli("down", "--discard")
    for language in languages:
        milliseconds = [1000 * times[language] for times in rounds]
        ratio = statistics.median(times[language] / times["C++"] for times in rounds)
        print(
            f"{language:10} median {statistics.median(milliseconds):.2f} ms, "
            f"worst round {max(milliseconds):.2f} ms, median ratio to C++ {ratio:.3f}"
        )


if __name__ == "__main__":
    main()

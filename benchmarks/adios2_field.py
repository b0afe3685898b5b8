"""Times one ADIOS2 program through Rostrum's engine and through SST, alternately.

A field goes from the cubes of 24 writers to the slabs or pencils of 8 readers, which check every
element. `make adios2-deps` installs the default --adios2-prefix. SST listens on the host's
interfaces, so run this in a network namespace that has only loopback.
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from local_space import create_argument_parser, create_local_space, report_values

MPI_OPTIONS = [
    *("--allow-run-as-root", "--oversubscribe", "--bind-to", "none"),
    *("--mca", "pml", "ob1", "--mca", "btl", "self,sm", "--mca", "osc", "^ucx"),
    *("--mca", "mpi_yield_when_idle", "1"),
]


def compile_program(prefix: Path, directory: Path) -> None:
    options = ["-O2", "-std=c++17", "-DADIOS2_USE_MPI", f"-isystem{prefix}/include"]
    options += [f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-o", str(directory / "field")]
    libraries = ["-ladios2_cxx_mpi", "-ladios2_cxx", "-lmpi"]
    source = Path(__file__).parent / "adios2/field.cc"
    subprocess.run(["c++", source, *options, *libraries], check=True)


def time_field(
    arguments: argparse.Namespace, directory: Path, engine: str, boxes: str, parameters: str
) -> None:
    """Report the times from the first writer's BeginStep, without those of the first step."""
    start_time = time.monotonic() + arguments.startup_time
    prefix = [arguments.executable, "adios2", "run", "--"] if engine == "rostrum" else []
    prefix += [arguments.adios2_prefix / "bin/mpiexec", *MPI_OPTIONS]
    settings = [directory / "stream", engine, arguments.length, arguments.steps, start_time]
    settings.append(arguments.period)
    processes = []
    for role, rank_count in [("write", 24), (boxes, 8)]:
        command = [*prefix]
        # Consecutive ranks share a node, as on a cluster.
        for node in range(arguments.nodes):
            command += [":"] * (node > 0) + ["-n", rank_count // arguments.nodes]
            command += [directory / "field", role, *settings, f"Node=n{node},{parameters}"]
        environment = os.environ | {"TMPDIR": tempfile.mkdtemp(dir=directory)}
        processes.append(
            subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, env=environment)
        )
    writer, reader = (np.loadtxt(process.stdout)[1:] for process in processes)
    assert [process.wait() for process in processes] == [0, 0]
    label = f"{engine}, {arguments.length**3 * 8 / 1e9:.3g} GB to {boxes}"
    report_values(f"{label}: written (ms)", 1e3 * (writer[:, 1] - writer[:, 0]))
    report_values(f"{label}: read (ms)", 1e3 * (reader[:, 1] - writer[:, 0]))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=4, racks=4)
    parser.add_argument("--adios2-prefix", type=Path, default=Path("build/adios2/2.12-openmpi"))
    parser.add_argument("--length", type=int, default=624, help="of each axis; a multiple of 24")
    parser.add_argument("--boxes", choices=["slabs", "pencils"], default="slabs")
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--period", type=float, default=3)
    parser.add_argument("--startup-time", type=float, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--parameters", default="StatsLevel=1", help="for both engines")
    arguments = parser.parse_args()
    arguments.adios2_prefix = arguments.adios2_prefix.resolve()
    ram_bytes = 2**28 + 48 * arguments.length**3 // arguments.nodes
    with create_local_space(arguments, f"--ram={ram_bytes}") as space:
        directory = space.path.parent
        os.environ |= {"ROSTRUM_SPACE": str(space.path), "XDG_CACHE_HOME": str(directory)}
        space.start()
        compile_program(arguments.adios2_prefix, directory)
        build = [arguments.executable, "adios2", "build", "--prefix", arguments.adios2_prefix]
        subprocess.run(build, check=True)
        for _ in range(arguments.repeats):
            for engine in ["rostrum", "sst"]:
                time_field(arguments, directory, engine, arguments.boxes, arguments.parameters)


if __name__ == "__main__":
    main()

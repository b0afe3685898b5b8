"""Times a field from 24 writers' cubes to 8 readers, and the delivery of a step of 600 blocks.

With --adios2-prefix, the field also goes through ADIOS2 SST. That conda environment needs
`adios2=*=mpi_openmpi*` and `mpi4py`.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import rostrum
from local_space import LocalSpace, create_argument_parser, create_local_space, report_values

RANK_PROGRAM = str(Path(__file__).with_name("global_array_rank.py"))


def start_ranks(arguments: argparse.Namespace, **settings: object) -> list[subprocess.Popen[str]]:
    common = {name: getattr(arguments, name) for name in ["length", "steps", "period", "nodes"]}
    environment = os.environ | {"RANK_ARGUMENTS": json.dumps(common | settings)}
    count = 24 if settings["role"] == "writer" else 8
    if settings["system"] == "sst":
        mpirun, python = (arguments.adios2_prefix / "bin" / name for name in ["mpirun", "python"])
        options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", str(count)]
        commands = [([mpirun, *options, python, RANK_PROGRAM], environment)]
    else:
        commands = [
            ([sys.executable, RANK_PROGRAM], environment | {"OMPI_COMM_WORLD_RANK": str(rank)})
            for rank in range(count)
        ]
    return [
        subprocess.Popen(command, env=variables, stdout=subprocess.PIPE, text=True)
        for command, variables in commands
    ]


def time_field(arguments: argparse.Namespace, system: str, path: Path) -> None:
    """Report the time from the first writer's start to the last reader's end, after one step."""
    settings = {"system": system, "boxes": arguments.boxes, "path": str(path)}
    start_time = time.monotonic() + arguments.startup_time
    groups = [
        start_ranks(arguments, role=role, start_time=start_time, **settings)
        for role in ["writer", "reader"]
    ]
    start_times, end_times = (
        np.array(
            [json.loads(line) for rank in ranks for line in rank.communicate()[0].splitlines()]
        )
        for ranks in groups
    )
    assert (len(start_times), len(end_times)) == (24, 8)
    label = f"{system}, {arguments.length**3 * 8 / 1e9:.2f} GB to {arguments.boxes} (s)"
    report_values(label, (end_times.max(axis=0) - start_times.min(axis=0))[1:])


def time_many_blocks(space: LocalSpace, block_count: int = 600) -> None:
    writer, reader = (rostrum.connect(space.path, node=node) for node in ["n0", "n1"])
    writer.create_stream("blocks", until_consumed=["analysis"])
    run = writer.begin_run("blocks", block_count).id
    steps = reader.subscribe_steps("blocks", "analysis")
    times: dict[str, list[float]] = {"delivery": [], "get_step": [], "read": [], "ack": []}
    with ThreadPoolExecutor(1) as pool:
        for number in range(20):
            delivery = pool.submit(lambda: (next(steps), time.monotonic()))
            for rank in range(block_count):
                block = rostrum.Block(np.random.rand(128), 128 * rank, 128 * block_count)
                writer.put_async(f"blocks/{rank}", {"c": block}, number, run=run)
            writer.flush()
            commit_time = time.monotonic()
            step, delivery_time = delivery.result()
            times["delivery"].append(delivery_time - commit_time)
            for name, call in [
                ("get_step", lambda: reader.get_step("blocks")),
                ("read", lambda step=step: step.read("c")),
                ("ack", step.ack),
            ]:
                start_time = time.monotonic()
                call()
                times[name].append(time.monotonic() - start_time)
    for name, values in times.items():
        report_values(f"{block_count} blocks: {name} (ms)", [1e3 * value for value in values])


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=4, racks=4)
    parser.add_argument("--length", type=int, default=624, help="of each axis; a multiple of 24")
    parser.add_argument("--boxes", choices=["slabs", "pencils"], default="slabs")
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--period", type=float, default=2.5)
    parser.add_argument("--startup-time", type=float, default=8)
    parser.add_argument("--adios2-prefix", type=Path)
    parser.add_argument("--only", choices=["field", "blocks"])
    arguments = parser.parse_args()
    ram_bytes = 2**28 + (arguments.only != "blocks") * 48 * arguments.length**3 // arguments.nodes
    with create_local_space(arguments, f"--ram={ram_bytes}") as space:
        space.start()
        if arguments.only != "field":
            time_many_blocks(space)
        if arguments.only != "blocks":
            client = rostrum.connect(space.path)
            client.create_stream("field", until_consumed=["analysis"])
            client.begin_run("field", 24)
            time_field(arguments, "rostrum", space.path)
    if arguments.adios2_prefix:
        with tempfile.TemporaryDirectory() as directory:
            time_field(arguments, "sst", Path(directory, "field"))


if __name__ == "__main__":
    main()

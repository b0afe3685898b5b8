"""One writer or reader of global_arrays.py. It prints when it began or finished each step."""

import argparse
import json
import os
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

WRITER_GRID = (2, 3, 4)
READER_GRIDS = {"slabs": (8, 1, 1), "pencils": (1, 2, 4)}
Box = tuple[list[int], list[int]]  # (start, count)
Transfer = Callable[[int, NDArray[Any]], None]


def get_box(grid: tuple[int, ...], rank: int, length: int) -> Box:
    position = np.unravel_index(rank, grid)
    count = [length // part_count for part_count in grid]
    return [int(index) * size for index, size in zip(position, count, strict=True)], count


def make_field(box: Box, length: int) -> NDArray[Any]:
    """Each element is a hash of its global index, so that a reader can check its box."""
    i, j, k = np.ix_(*(np.arange(s, s + n, dtype="u8") for s, n in zip(*box, strict=True)))
    field = (i * length + j) * length + k
    field *= np.uint64(0x9E3779B97F4A7C15)
    return field


def open_rostrum(arguments: argparse.Namespace, rank: int, box: Box) -> Transfer:
    import rostrum

    client = rostrum.connect(arguments.path, node=f"n{rank % arguments.nodes}")
    shape = [arguments.length] * 3
    if arguments.role == "writer":

        def write_step(number: int, array: NDArray[Any]) -> None:
            client.put(f"field/{rank}", {"c": rostrum.Block(array, box[0], shape)}, number, run=1)

        return write_step
    steps = client.subscribe_steps("field", "analysis", reader=(rank, 8))
    selection = tuple(slice(start, start + count) for start, count in zip(*box, strict=True))

    def read_step(_: int, array: NDArray[Any]) -> None:
        step = next(steps)
        step.read("c", selection, out=array)
        step.ack()

    return read_step


def open_sst(arguments: argparse.Namespace, box: Box, array: NDArray[Any]) -> Transfer:
    # By default, the libraries below ADIOS2 contact public format servers.
    for name in "ADIOS2_IP", "ATOM_SERVER_HOST", "FORMAT_SERVER_HOST":
        os.environ[name] = "127.0.0.1"
    from adios2 import bindings
    from mpi4py import MPI

    adios = bindings.ADIOS(MPI.COMM_WORLD)
    io = adios.DeclareIO("field")
    io.SetEngine("SST")
    io.SetParameters(
        {
            "DataTransport": "WAN",
            "WANDataTransport": "sockets",
            "SpeculativePreloadMode": "OFF",
            "StatsLevel": "0",
        }
    )
    is_writer = arguments.role == "writer"
    if is_writer:
        io.DefineVariable("c", array, [arguments.length] * 3, *box, True)
    engine = io.Open(arguments.path, bindings.Mode.Write if is_writer else bindings.Mode.Read)

    def transfer_step(number: int, array: NDArray[Any], _: Any = adios) -> None:
        engine.BeginStep()
        variable = io.InquireVariable("c")
        if is_writer:
            engine.Put(variable, array, bindings.Mode.Deferred)
        else:
            variable.SetSelection(box)
            engine.Get(variable, array, bindings.Mode.Deferred)
        engine.EndStep()
        if number == arguments.steps - 1 and is_writer:
            engine.Close()

    return transfer_step


def main() -> None:
    arguments = argparse.Namespace(**json.loads(os.environ["RANK_ARGUMENTS"]))
    rank = int(os.environ["OMPI_COMM_WORLD_RANK"])
    is_writer = arguments.role == "writer"
    box = get_box(
        WRITER_GRID if is_writer else READER_GRIDS[arguments.boxes], rank, arguments.length
    )
    array = make_field(box, arguments.length) if is_writer else np.ones(box[1], "u8")
    is_sst = arguments.system == "sst"
    transfer = open_sst(arguments, box, array) if is_sst else open_rostrum(arguments, rank, box)
    times = []
    for number in range(arguments.steps):
        if is_writer:
            time.sleep(max(arguments.start_time + number * arguments.period - time.monotonic(), 0))
        start_time = time.monotonic()
        transfer(number, array)
        times.append(start_time if is_writer else time.monotonic())
    assert is_writer or np.array_equal(array, make_field(box, arguments.length))
    os.write(1, json.dumps(times).encode() + b"\n")


if __name__ == "__main__":
    main()

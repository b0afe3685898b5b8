"""Precedes each program of `Workspace.start_python`, whose options are its only argument.

Options that begin with a capital letter are parameters of the engine.
"""

import json
import os
import sys
import time
from pathlib import Path

import adios2
import numpy as np
from adios2.bindings import Mode, StepStatus
from mpi4py import MPI

options = json.loads(sys.argv[1])
communicator = MPI.COMM_WORLD
rank, rank_count = communicator.rank, communicator.size
adios = adios2.Adios(communicator)
io = adios.declare_io("io")
io.set_engine(options.get("engine", "rostrum"))
io.set_parameters({name: str(value) for name, value in options.items() if name[0].isupper()})


def print_record(record):
    os.write(1, f"RECORD {json.dumps(record)}\n".encode())


def wait_for_file(name):
    while not Path(name).exists():
        time.sleep(0.02)


def pause():
    """Create the file "paused", and wait for the file "resume"."""
    Path("paused").touch()
    wait_for_file("resume")


def exit_without_close():
    MPI.Finalize()
    os._exit(0)


def write_step(engine, value):
    """Write the array T, in which each rank has the element `value` + 100 * rank."""
    variable = io.inquire_variable("T")
    if variable is None:
        variable = io.define_variable("T", np.zeros(1), [rank_count], [rank], [1])
    engine.begin_step()
    engine.put(variable, np.array([value + 100.0 * rank]), Mode.Sync)
    engine.end_step()


def iterate_steps(engine):
    while engine.begin_step() == StepStatus.OK:
        yield engine.current_step()
        engine.end_step()


def read_array(engine, name="T"):
    variable = io.inquire_variable(name)
    values = np.zeros(variable.shape())
    engine.get(variable, values, Mode.Sync)
    return values.tolist()

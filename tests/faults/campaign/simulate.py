"""A ring of coupled chaotic maps under MPI. Usage: simulate.py [LAST_STEP]

Any wrong bit spreads to all cells. Without LAST_STEP it is paced, and ends once the file `finish`
exists. While the file `crash` exists, it aborts in the middle of a step.
"""

import os
import socket
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py.MPI import COMM_WORLD

import rostrum

CELL_COUNT = 10_000  # Too large for an inline put.
# The ranks put one after another, so that most failures leave an incomplete step.
RANK_DELAY = 0.05


def gather_values(*values):
    """Return one row per rank. A blocking collective would spin on the few cores of the test."""
    row = np.array(values, float)
    rows = np.empty((COMM_WORLD.size, len(row)))
    request = COMM_WORLD.Iallgather(row, rows)
    while not request.Test():
        time.sleep(0.002)
    return rows


def advance_cells(cells, left_cell, right_cell):
    padded = np.concatenate([[left_cell], cells, [right_cell]])
    mapped = 3.99 * padded * (1 - padded)
    return 0.8 * mapped[1:-1] + 0.1 * (mapped[:-2] + mapped[2:])


def run_rank(client, stream, run, last_step):
    rank = COMM_WORLD.rank
    name = f"{stream}/{rank}"
    step = int(os.environ.get("ROSTRUM_START_STEP", "0"))
    # `runs` has the run that computed each step.
    state = {"cells": np.random.default_rng(rank).random(CELL_COUNT), "runs": np.empty(0, int)}
    if step:
        state = client.get(name, step=step).data
    while step != last_step:
        cells = state["cells"]
        flags = [not last_step and Path(flag).exists() for flag in ("finish", "crash")]
        first, last, should_finish, should_crash = gather_values(cells[0], cells[-1], *flags).T
        if should_finish.any():
            return
        step += 1
        state = {
            "cells": advance_cells(cells, last[rank - 1], first[(rank + 1) % len(first)]),
            "runs": np.append(state["runs"], run),
        }
        time.sleep(0 if last_step else RANK_DELAY * rank)
        if rank > 0 or not should_crash.any():
            client.put(name, state, step=step)
        if should_crash.any():
            gather_values(0)
            COMM_WORLD.Abort(1)


if __name__ == "__main__":
    stream, run = os.environ["ROSTRUM_RUN"].split(":")
    Path(f"pid-{stream}-{run}-{COMM_WORLD.rank}").write_text(
        f"{socket.gethostname()} {os.getpid()}"
    )
    try:
        run_rank(rostrum.connect(), stream, int(run), int(sys.argv[1]) if sys.argv[1:] else None)
    except rostrum.FencedError:
        Path(f"fenced-{run}").touch()
        raise

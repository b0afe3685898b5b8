"""Runs LAMMPS under MPI. Usage: simulate.py CELL_COUNT STEPS_PER_PERIOD LAST_STEP [NODE...]

The NODE of each rank is needed only if a host has several nodes.
"""

import os
import sys

import numpy as np
from features import compute_features
from lammps import lammps
from mpi4py.MPI import COMM_WORLD

import rostrum

cell_count, period, last_step = map(int, sys.argv[1:4])
rank = COMM_WORLD.rank
client = rostrum.connect(node=sys.argv[4 + rank] if sys.argv[4:] else None)
simulation = lammps(cmdargs=["-screen", "none", "-log", "none", "-var", "cells", str(cell_count)])
simulation.file(os.path.join(os.path.dirname(__file__), "melt.lammps"))

# Resume from the newest step that every rank has published. The earlier runs can no longer put.
run = COMM_WORLD.bcast(client.begin_run("snapshot", COMM_WORLD.size) if rank == 0 else None)
step = 0 if run.step is None else run.step
if rank == 0:
    print(f"simulation: starting after step {step}", flush=True)
if run.step is not None:
    parts = COMM_WORLD.allgather(client.get(f"snapshot/{rank}", step=step).data)
    order = np.concatenate([part["id"] for part in parts]).argsort()
    for field in ("x", "v"):
        values = np.concatenate([part[field] for part in parts])[order]
        simulation.scatter_atoms(field, 1, 3, np.ctypeslib.as_ctypes(values.ravel()))
    simulation.command(f"reset_timestep {step}")

pending_put = None
while step < last_step:
    simulation.command(f"run {period} post no")
    step += period
    atom_count = simulation.extract_global("nlocal")
    atoms = {field: simulation.numpy.extract_atom(field)[:atom_count] for field in ("id", "x", "v")}
    attrs = {"energy": simulation.get_thermo("pe"), "box_length": simulation.get_thermo("lx")}
    attrs["pid"] = os.getpid()  # run_campaign.py kills one rank.
    if pending_put:
        pending_put.result()  # With one put in flight, a failure loses at most two periods.
    pending_put = client.put_async(f"snapshot/{rank}", atoms, step=step, attrs=attrs, run=run.id)

    model = client.get("model", wait=True, timeout=300)
    prediction = model.data["weight"] @ compute_features(atoms["x"], attrs["box_length"])
    prediction = COMM_WORLD.allreduce(prediction.item()) / COMM_WORLD.size
    if rank == 0:
        print(
            f"simulation: step {step}, energy {attrs['energy']:.2f}, "
            f"model {model.version} predicts {prediction:.2f}",
            flush=True,
        )
if pending_put:
    pending_put.result()

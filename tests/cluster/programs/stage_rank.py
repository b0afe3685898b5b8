"""A rank of a stage of four steps. In run 1, it hangs like an MPI job that has lost a host."""

import os
import signal
import time
from pathlib import Path

import rostrum

rank = os.environ.get("OMPI_COMM_WORLD_RANK") or os.environ["SLURM_PROCID"]
name = f"snapshot/{rank}"
run = os.environ["ROSTRUM_RUN"].removeprefix("snapshot:")
start_step = int(os.environ.get("ROSTRUM_START_STEP", "0"))
with rostrum.connect() as client:
    # The state is the list of the runs that computed its steps.
    state = bytes(client.get(name, step=start_step).data) if start_step else b""
    last_step = 4 if run != "1" else 3 if rank == "0" else 2
    for step in range(start_step + 1, last_step + 1):
        state += run.encode()
        client.put(name, state, step=step)
        Path(f"put-time-{run}-{step}-{rank}").write_text(str(time.time()))
    if run == "1":
        Path(f"waiting-{rank}").touch()
        signal.pause()
    Path(f"result-{rank}").write_bytes(state)

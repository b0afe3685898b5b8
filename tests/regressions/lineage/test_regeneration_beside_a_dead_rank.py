"""A surviving rank's regeneration of a dead rank's output does not count as a put of the run."""

import os
import signal
import sys
import time

from harness import EXECUTABLE, make_environment, spawn_process, wait_until

STAGE = """
import multiprocessing, os, pathlib, sys, time, rostrum
directory = pathlib.Path(sys.argv[1])
run = os.environ["ROSTRUM_RUN"].rpartition(":")[2]
(directory / f"run-{run}").touch()

def expand_input(inputs, parameters):
    return bytes(inputs[0].data) * 50_000

def run_rank(rank):
    client = rostrum.connect(node=f"n{rank}")
    client.register_recipe("expand", expand_input)
    lineage = rostrum.Lineage("expand", [("input", 1)], single_replica=True)
    for step in range(1000):
        info = client.put(f"field/{rank}", b"seed" * 50_000, step=step, lineage=lineage)
        if step >= 3 and info.protection == "lineage":
            (directory / f"pid-{rank}").write_text(str(os.getpid()))
        barrier.wait()  # Like an MPI collective, it waits for ever for a silent host.
        time.sleep(0.3)

if run == "1":
    multiprocessing.set_start_method("fork")
    barrier = multiprocessing.Barrier(4)
    for rank in range(4):
        multiprocessing.Process(target=run_rank, args=(rank,)).start()
"""


def test_stage_restarts_after_the_death_of_a_rank_and_its_node(start_cluster, tmp_path):
    cluster = start_cluster(4)
    cluster.connect().put("input", b"seed")
    command = [EXECUTABLE, "run", "--stream=field", "--name-count=4", "--"]
    command += [sys.executable, "-c", STAGE, tmp_path]
    supervisor = spawn_process(command, env=make_environment(cluster.space))
    try:
        pid_path = tmp_path / "pid-3"
        pid = int(wait_until(lambda: pid_path.exists() and pid_path.read_text()))
        time.sleep(0.1)
        os.kill(pid, signal.SIGKILL)
        cluster.nodes[3].kill()
        wait_until((tmp_path / "run-2").exists, 45, "the next run")
    finally:
        supervisor.terminate()
        supervisor.wait()

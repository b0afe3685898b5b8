"""Runs the three stages on a local space, and kills one node with its ranks halfway through."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import rostrum

# The stages share this host's cores, and communicate over loopback only.
STAGE_VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_oob_tcp_if_include": "lo",
}


def start_stage(cleanup: contextlib.ExitStack, *command: object) -> subprocess.Popen[bytes]:
    environment = os.environ | STAGE_VARIABLES
    process = subprocess.Popen(list(map(str, command)), cwd=Path(__file__).parent, env=environment)
    cleanup.enter_context(process)
    cleanup.callback(process.terminate)
    return process


def wait_for_stage(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        if process.wait() != 0:
            sys.exit(f"{process.args!r} exited with {process.returncode}")


def run_campaign(cleanup: contextlib.ExitStack, options: argparse.Namespace) -> None:
    client = rostrum.connect(node="n0")
    client.create_stream("snapshot", until_consumed=["analysis"], keep_steps=2)
    client.create_stream("reduced", until_consumed=["training"])
    client.create_stream("model", keep_last=1)
    nodes = json.loads(subprocess.check_output(["rostrum", "status", "--json"]))["nodes"]
    node_pid = next(node["pid"] for node in nodes if node["name"] == "n1")

    rendezvous = f"file://{os.environ['ROSTRUM_SPACE']}/rendezvous?world_size=2"
    python = sys.executable
    trainers = [start_stage(cleanup, python, "train.py", f"{rendezvous}&rank={i}") for i in (0, 1)]
    reducers = [start_stage(cleanup, python, "reduce.py", node) for node in ("n0", "n1")]
    simulate = ["mpirun", "-n", 4, "--oversubscribe", "--allow-run-as-root", python, "simulate.py"]
    simulate += [options.cells, options.period, options.period * options.periods]
    simulation = start_stage(cleanup, *simulate, "n0", "n1", "n2", "n3")

    failure_step = options.period * (options.periods // 2)
    while (client.find_complete_step("snapshot/1", 1) or 0) < failure_step:
        if simulation.poll():
            sys.exit("the simulation failed")
        time.sleep(0.02)
    rank_pid = client.stat("snapshot/1").attrs["pid"]
    print("campaign: killing node n1 with its simulation and analysis ranks", flush=True)
    for pid in (node_pid, rank_pid, reducers.pop().pid):
        os.kill(pid, signal.SIGKILL)
    simulation.wait()  # MPI ends the other ranks.

    wait_for_stage([start_stage(cleanup, *simulate, "n0", "n4", "n2", "n3")])
    client.close_stream("snapshot")
    wait_for_stage(reducers)
    client.close_stream("reduced")
    wait_for_stage(trainers)
    print(f"campaign: finished with model {client.stat('model').version}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cells", type=int, default=20, help="unit cells per edge, 4 atoms each")
    parser.add_argument("--period", type=int, default=200, help="steps between snapshots")
    parser.add_argument("--periods", type=int, default=30, help="snapshots per rank")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        os.environ["ROSTRUM_SPACE"] = cleanup.enter_context(tempfile.TemporaryDirectory())
        subprocess.check_call(["rostrum", "up", "--nodes=5", "--ram=128MB", "--disk=1GB"])
        cleanup.callback(subprocess.check_call, ["rostrum", "down", "--discard"])
        run_campaign(cleanup, options)


if __name__ == "__main__":
    main()

"""An `up` during the flush after SIGTERM leaves a working space."""

import os
import signal

import rostrum
from disk_faults import build_slow_disk_library
from harness import find_processes, run_cli, wait_until
from local_space import kill_nodes_on_exit
from payloads import MIB, put_payload


def check_ready_space_accepts_puts(directory, library):
    with kill_nodes_on_exit(directory / "space") as space:
        options = [f"--space={space}", "--ram=64MB", "--disk=128MB", f"--data-dir={directory}/data"]
        variables = {"LD_PRELOAD": str(library), "SPILL_WRITE_RATE": "3"}
        run_cli("up", "--nodes=3", *options, env=os.environ | variables)
        with rostrum.connect(space) as client:
            for index in range(24):
                put_payload(client, f"data/{index}", 1, MIB)
        for pid in find_processes(f"--space={space}"):
            os.kill(pid, signal.SIGTERM)
        logs = list(space.glob("logs/n*.log"))
        wait_until(lambda: all("syncing replicas" in log.read_text() for log in logs))

        run_cli("up", *options)
        run_cli("put", "new/0", "-", f"--space={space}", "--timeout=20", input="x")


def test_up_during_a_flush_leaves_a_working_space(disk_directory, tmp_path):
    library = build_slow_disk_library(tmp_path)
    check_ready_space_accepts_puts(disk_directory, library)

"""`rostrum run` ends descendants that have called setsid, except nodes."""

import os
import signal
import sys

from background import start_supervisor
from harness import is_process_running, wait_until

# In run 1, the launcher starts a worker and then fails.
LAUNCHER = """
import os, pathlib, subprocess, sys, time
if os.environ["ROSTRUM_RUN"] == "field:1":
    worker = subprocess.Popen(["sleep", "100"], start_new_session=sys.argv[1] == "True")
    pathlib.Path("pid").write_text(str(worker.pid))
    sys.exit(1)
time.sleep(2)
pathlib.Path("restarted").touch()
time.sleep(100)
"""


def check_worker_has_ended(cluster, calls_setsid):
    with start_supervisor(cluster, sys.executable, "-c", LAUNCHER, calls_setsid):
        wait_until((cluster.directory / "restarted").exists)
        worker_pid = int((cluster.directory / "pid").read_text())
        if is_running := is_process_running(worker_pid):
            os.kill(worker_pid, signal.SIGKILL)
    assert not is_running, "the worker of run 1 still runs during run 2"


def test_the_next_run_ends_a_worker_that_called_setsid(start_cluster):
    check_worker_has_ended(start_cluster(3), calls_setsid=True)


def test_a_node_that_the_command_has_started_keeps_running(start_cluster):
    cluster = start_cluster(3)
    options = ["--ram=16MB", "--listen=127.0.0.1", f"--data-dir={cluster.directory}/data"]
    with start_supervisor(cluster, "rostrum", "node", "--detach", "--name=added", *options) as run:
        assert run.wait(60) == 0
    cluster.run_cli("node", "--stop", "--name=added")  # It fails for a node that was killed.

"""`rostrum run` ends the stage also if it is signalled twice."""

import os
import signal
import time

import pytest

from background import start_supervisor
from harness import is_process_running, wait_until

SCRIPT = "sh -c 'echo $$ > pid.tmp; mv pid.tmp pid; exec sleep 100'; true"


def check_signals_end_the_stage(cluster, signal_number, signal_count):
    with start_supervisor(cluster, "bash", "-c", SCRIPT) as supervisor:
        wait_until((cluster.directory / "pid").exists)
        rank_pid = int((cluster.directory / "pid").read_text())
        for _ in range(signal_count):
            supervisor.send_signal(signal_number)
            time.sleep(0.005)
        exit_code = supervisor.wait(30)
    try:
        description = f"the rank to end after `rostrum run` exited with {exit_code}"
        wait_until(lambda: not is_process_running(rank_pid), 30, description)
    finally:
        if is_process_running(rank_pid):
            os.kill(rank_pid, signal.SIGKILL)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_two_signals_end_the_stage(start_cluster, signal_number):
    check_signals_end_the_stage(start_cluster(3), signal_number, signal_count=2)

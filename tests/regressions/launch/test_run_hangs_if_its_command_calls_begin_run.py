"""`rostrum run` ends a command that calls `begin_run`, and then waits without a limit.

Trigger: plain use. `rostrum run --stream snapshot --name-count 4 -- mpirun python simulate.py ...`.
The job then holds its allocation until the time limit, with no stage running and no error.

Cause: `Client::BeginRun` ignores `ROSTRUM_RUN`, so the command supersedes its own supervisor.
RunSupervisor::CheckRunIsCurrent (src/launch/run/run_supervisor.cc) kills the command, which owned
the new run. Standby::Observe (standby.cc) then returns kWait for ever, because that run has no
supervisor, and each answer of the space renews the `--timeout` in WaitAsStandby.
"""

import subprocess
import sys

import pytest

from harness import EXECUTABLE, make_environment, spawn_process

STAGE = """
import sys, time
import rostrum

client = rostrum.connect()
run_id = client.begin_run("snapshot", name_count=1).id if sys.argv[1] == "begin_run" else None
for step in range(1, 31):
    client.put("snapshot/0", b"state", step=step, run=run_id)
    time.sleep(0.1)
"""


def supervise_stage(start_cluster, mode):
    """Return the exit code of `rostrum run`, or None if it still runs after 45 s."""
    cluster = start_cluster(3)
    cluster.connect().create_stream("snapshot", keep_steps=2)
    options = ["--stream=snapshot", "--name-count=1", "--attempts=2", "--timeout=10"]
    command = [EXECUTABLE, "run", *options, "--", sys.executable, "-c", STAGE, mode]
    with spawn_process(command, env=make_environment(cluster.space)) as supervisor:
        try:
            return supervisor.wait(45)
        except subprocess.TimeoutExpired:
            return None
        finally:
            supervisor.kill()


@pytest.mark.xfail(strict=False)
def test_run_finishes_or_fails_if_its_command_calls_begin_run(start_cluster):
    assert supervise_stage(start_cluster, "begin_run") is not None, (
        "rostrum run has ended its command of 3 s, and has neither restarted it nor exited"
    )

"""`rostrum run` on one machine. test_run_under_slurm.py crashes whole hosts."""

import signal
import socket
import time
from pathlib import Path

import pytest

from harness import EXECUTABLE, make_environment, run_program, spawn_process, wait_until
from run_steps import run_stage

PUT_NEXT_STEP = "echo | rostrum put field/0 - --node n0 --step $((ROSTRUM_START_STEP + 1))"
# The child of the shell records its pid, and runs until the file `finish` exists.
WAIT_FOR_FINISH = """sh -c 'echo $$ > $ROSTRUM_RUN.tmp; mv $ROSTRUM_RUN.tmp $ROSTRUM_RUN
    until [ -e finish ] || [ ! -e space ]; do sleep 0.1; done'; true"""


class Stage:
    def __init__(self, cluster):
        self.cluster = cluster
        self.processes = []

    def start_supervisor(self, *options, script=f"{PUT_NEXT_STEP}; {WAIT_FOR_FINISH}"):
        command = [EXECUTABLE, "run", "--stream=field", "--name-count=1", *options]
        self.processes.append(
            spawn_process(
                [*command, "--", "bash", "-ec", script],
                cwd=self.cluster.directory,
                env=make_environment(self.cluster.space),
            )
        )
        return self.processes[-1]

    def wait_for_run(self, run):
        """Return a function that tells whether the command of the run is still running."""
        path = self.cluster.directory / f"field:{run}"
        wait_until(path.exists)
        return Path("/proc", path.read_text().strip(), "cwd").exists

    def finish(self):
        """Let the command succeed, and return the number of runs."""
        (self.cluster.directory / "finish").touch()
        assert {process.wait(60) for process in self.processes} <= {0, -signal.SIGKILL}
        return len(list(self.cluster.directory.glob("field:*")))


@pytest.fixture
def stage(start_cluster):
    stage = Stage(start_cluster(5))
    yield stage
    for process in stage.processes:
        process.kill()
        process.wait()


def test_a_failed_command_resumes_from_its_last_step_until_the_attempts_are_used(stage):
    script = f"""echo $ROSTRUM_RUN ${{ROSTRUM_START_STEP-unset}} $(cat $ROSTRUM_HOSTFILE) >> log
        cat /proc/self/oom_score_adj > score; {PUT_NEXT_STEP}; exit 42"""
    assert stage.start_supervisor("--attempts=2", script=script).wait(60) == 42
    assert stage.start_supervisor(script=script.replace("42", "0")).wait(60) == 0
    host = socket.gethostname()
    expected_log = f"field:1 unset {host}\nfield:2 1 {host}\nfield:3 2 {host}\n"
    assert (stage.cluster.directory / "log").read_text() == expected_log
    assert (stage.cluster.directory / "score").read_text() == "1000\n"


def test_the_successor_of_a_terminated_supervisor_is_no_standby(stage):
    supervisor = stage.start_supervisor()
    stage.wait_for_run(1)
    supervisor.terminate()
    assert supervisor.wait(60) == 130
    result = run_stage(stage.cluster, "--stream=field", "--name-count=1", "--", "true")
    assert result.stderr.count("\n") == 1
    assert "run 2 " in result.stderr


def test_only_the_death_of_a_writers_node_restarts_the_stage(stage):
    stage.start_supervisor()
    stage.start_supervisor()
    is_running = stage.wait_for_run(1)
    leader = stage.cluster.get_status()["controller"]["leader"]
    spare_node = stage.cluster.get_node(leader if leader != "n0" else "n1")
    spare_node.freeze()
    spare_node.wait_for_state("dead")
    time.sleep(3)
    assert is_running()

    stage.cluster.nodes[0].freeze()
    wait_until(lambda: not is_running())
    stage.cluster.nodes[0].resume()
    stage.wait_for_run(2)
    assert stage.finish() == 2


def test_the_standby_takes_over_and_a_superseded_supervisor_becomes_the_standby(stage):
    first = stage.start_supervisor()
    is_first_running = stage.wait_for_run(1)
    second = stage.start_supervisor()
    first.send_signal(signal.SIGSTOP)
    is_second_running = stage.wait_for_run(2)
    first.send_signal(signal.SIGCONT)
    wait_until(lambda: not is_first_running())
    time.sleep(5)  # Longer than the standby waits for a heartbeat.
    assert is_second_running()

    second.kill()
    stage.wait_for_run(3)
    assert stage.finish() == 3
    assert first.returncode == 0
    assert stage.cluster.connect().stat("field/0").step == 3


def test_a_paused_supervisor_takes_over_from_a_successor_that_has_died(stage):
    first = stage.start_supervisor()
    stage.wait_for_run(1)
    second = stage.start_supervisor()
    first.send_signal(signal.SIGSTOP)
    stage.wait_for_run(2)
    second.kill()
    time.sleep(5)  # Longer than the standby waits for a heartbeat.
    first.send_signal(signal.SIGCONT)
    stage.wait_for_run(3)
    assert stage.finish() == 3


def test_a_deletion_ends_the_stage_and_the_next_one_continues_its_run_ids(stage):
    supervisor = stage.start_supervisor()
    is_running = stage.wait_for_run(1)
    stage.cluster.connect().delete_stream("field")
    assert supervisor.wait(60) == 14
    wait_until(lambda: not is_running())
    stage.processes.remove(supervisor)

    stage.start_supervisor()
    is_running = stage.wait_for_run(2)
    stage.start_supervisor()
    time.sleep(6)  # Longer than the standby waits for a heartbeat.
    assert is_running()
    assert stage.finish() == 2


def test_a_superseded_supervisor_leaves_a_run_that_a_program_began(stage):
    supervisor = stage.start_supervisor()
    is_running = stage.wait_for_run(1)
    client = stage.cluster.connect()
    run = client.begin_run("field", name_count=1)
    wait_until(lambda: not is_running())
    time.sleep(6)  # Longer than the standby waits for a heartbeat.
    assert client.put("field/0", b"", step=2, run=run.id).run == 2
    assert supervisor.poll() is None


def test_a_signal_ends_the_command_without_a_restart(stage):
    supervisor = stage.start_supervisor(script=f"trap '' TERM; {WAIT_FOR_FINISH}")
    is_running = stage.wait_for_run(1)
    supervisor.send_signal(signal.SIGUSR1)
    supervisor.terminate()
    assert supervisor.wait(60) == 130
    wait_until(lambda: not is_running())


def test_a_failure_is_noticed_although_the_parent_ignores_sigchld(stage):
    options = [f"--space={stage.cluster.space}", "--stream=field", "--name-count=1", "--attempts=1"]
    command = [EXECUTABLE, "run", *options, "--", "false"]
    assert run_program("env", "--ignore-signal=CHLD", *command, check=False).returncode == 1

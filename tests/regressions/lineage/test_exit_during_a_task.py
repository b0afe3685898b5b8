"""A worker's process does not end beneath its running recipe."""

import subprocess
import sys
import threading

import rostrum
from harness import EXECUTABLE, make_environment, run_program, spawn_process

# An interpreter that finalizes during the task aborts the process if that runs PyTorch code.
WORKER_SCRIPT = """
import threading, time
import rostrum

has_started, has_closed = threading.Event(), threading.Event()

def copy_input(inputs, parameters):
    has_started.set()
    has_closed.wait()
    time.sleep(1)
    print("finished", flush=True)
    return inputs[0].data

with rostrum.connect(node="n1") as client:
    client.register_recipe("copy", copy_input)
    print("registered", flush=True)
    has_started.wait()
has_closed.set()
"""

MODEL_OWNER_SCRIPT = """
import threading, time
import rostrum

is_freeing = threading.Event()

class Recipe:
    def __call__(self, inputs, parameters):
        return b""

    def __del__(self):
        is_freeing.set()
        time.sleep(1)
        print("freed", flush=True)

with rostrum.connect() as client:
    client.register_recipe("copy", Recipe())
is_freeing.wait()
"""


def request_check(cluster):
    client = cluster.connect("n0")
    client.put("input/0", bytes(100_000))
    client.put(
        "output/0",
        bytes(100_000),
        lineage=rostrum.Lineage("copy", [("input/0", 1)], single_replica=True),
    )


def test_python_exit_waits_for_the_task(start_cluster):
    cluster = start_cluster(3)
    command = [sys.executable, "-c", WORKER_SCRIPT]
    environment = make_environment(cluster.space)
    with spawn_process(command, env=environment, stdout=subprocess.PIPE, text=True) as worker:
        assert worker.stdout.readline() == "registered\n"
        request_check(cluster)
        assert worker.stdout.read() == "finished\n"
        assert worker.wait() == 0


def test_python_exit_waits_while_the_function_is_freed(shared_cluster):
    environment = make_environment(shared_cluster.space)
    assert (
        run_program(sys.executable, "-c", MODEL_OWNER_SCRIPT, env=environment).stdout == "freed\n"
    )


def test_native_close_waits_for_the_function(start_cluster, tmp_path):
    cluster = start_cluster(3)
    marker_path = tmp_path / "finished"
    program = f'kill -TERM $PPID; sleep 3; cp "$3" "$2"; touch {marker_path}'
    command = [EXECUTABLE, "worker", f"--space={cluster.space}", "--recipe=copy", "--"]
    with spawn_process([*command, "sh", "-c", program, "sh"], stderr=subprocess.PIPE) as worker:
        assert b"Serving" in worker.stderr.readline()
        exit_state = []
        watcher = threading.Thread(
            target=lambda: exit_state.extend([worker.wait(), marker_path.exists()])
        )
        watcher.start()
        request_check(cluster)
        watcher.join()
    assert exit_state == [0, True]

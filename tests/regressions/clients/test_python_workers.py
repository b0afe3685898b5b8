"""A Python worker keeps running its recipe after any exception, and during its exit."""

import asyncio
import os
import subprocess
import sys
from unittest import mock

import pytest

import rostrum
from harness import make_environment, spawn_process, wait_until
from rostrum.recipes import start_recipe_thread


def test_worker_continues_after_a_base_exception():
    client = mock.Mock()
    worker = client.start_worker.return_value
    worker.take_task.side_effect = [([], ""), ([], ""), rostrum.CancelledError()]
    function = mock.Mock(side_effect=[asyncio.CancelledError(), b"output"])
    start_recipe_thread(client, "recipe", function, None)
    wait_until(lambda: worker.take_task.call_count == 3, timeout=20)
    worker.report_failure.assert_called_once_with("CancelledError()")
    worker.submit_output.assert_called_once_with(b"output")


EXECUTOR_WORKER = """
import concurrent.futures, sys, threading
import rostrum

def repeat_input(inputs, parameters):
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        return b"".join(pool.map(bytes, [inputs[0].data] * 3))

client = rostrum.connect(node=sys.argv[1])
client.register_recipe("repeat", repeat_input)
if sys.argv[2] == "True":
    threading.Thread(target=threading.main_thread().join).start()
sys.stdin.read()
"""


@pytest.mark.parametrize("has_thread", [False, True])
def test_exiting_worker_runs_a_recipe_that_uses_an_executor(start_cluster, has_thread):
    cluster = start_cluster(5)
    options = {"stdin": subprocess.PIPE, "env": make_environment(cluster.space)}
    command = [sys.executable, "-c", EXECUTOR_WORKER]
    client, producer = cluster.connect("n0"), cluster.connect("n4")
    data = os.urandom(200_000)
    client.put("input", data)
    lineage = rostrum.Lineage("repeat", [("input", 1)], single_replica=True)
    with (
        spawn_process([*command, "n1", str(has_thread)], **options) as first,
        spawn_process([*command, "n2", str(has_thread)], **options) as second,
    ):
        cluster.wait_until(
            lambda: producer.put("output", data * 3, lineage=lineage).protection == "lineage"
        )
        cluster.get_node("n4").kill()
        first.stdin.close()  # Both exit together.
        second.stdin.close()
        if has_thread:
            client.get("output", timeout=15)
    assert client.get("output", timeout=30).data == data * 3


WORKER_WITH_A_LAST_TASK = """
import concurrent.futures, sys, threading, time
import rostrum

def run_task():
    has_started.set()
    while not threading._SHUTTING_DOWN:
        time.sleep(0.01)
    time.sleep(0.5)
    print(flush=True)
    sys.stdin.read()

client = rostrum.connect(node=sys.argv[1])
client.register_recipe("zeros", lambda inputs, parameters: bytes(1000))
has_started = threading.Event()
concurrent.futures.ThreadPoolExecutor().submit(run_task)
has_started.wait()
"""


def test_worker_serves_while_an_executor_task_outlives_the_main_thread(start_cluster):
    cluster = start_cluster(5)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    options = pipes | {"env": make_environment(cluster.space)}
    command = [sys.executable, "-c", WORKER_WITH_A_LAST_TASK]
    client = cluster.connect("n0")
    client.put("input", b"")
    producer, lineage = (
        cluster.connect("n4"),
        rostrum.Lineage("zeros", [("input", 1)], single_replica=True),
    )
    with (
        spawn_process([*command, "n1"], **options) as first,
        spawn_process([*command, "n2"], **options) as second,
    ):
        assert first.stdout.readline() and second.stdout.readline()
        cluster.wait_until(
            lambda: producer.put("output", bytes(1000), lineage=lineage).protection == "lineage"
        )

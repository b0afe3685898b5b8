"""Asynchronous puts finish at the exit of a worker that an executor's thread has forked."""

import sys

import pytest

from harness import make_environment, run_program

pytestmark = pytest.mark.tmpfs

SCRIPT = """
import asyncio, concurrent.futures, multiprocessing, sys
import rostrum

client = rostrum.connect(node="n0", shared_memory=sys.argv[2] == "True")

def put_results(index):
    for step in range(200):
        client.put_async(f"results/{index}", bytes(30000), step=step)

def run_pool(index):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(put_results, index).result()

for index in range(3):
    if sys.argv[1] == "True":
        asyncio.run(asyncio.to_thread(run_pool, index))
    else:
        run_pool(index)
"""


def check_puts_finish(start_cluster, uses_executor_thread, shared_memory):
    cluster = start_cluster(3)
    command = [sys.executable, "-c", SCRIPT, uses_executor_thread, shared_memory]
    result = run_program(*command, env=make_environment(cluster.space))
    client = cluster.connect()
    client.close_stream("results")
    assert result.stderr == ""
    assert [info.version for info in client.list("results/*")] == [200] * 3


@pytest.mark.parametrize("shared_memory", [True, False])
def test_puts_finish(start_cluster, shared_memory):
    check_puts_finish(start_cluster, True, shared_memory)

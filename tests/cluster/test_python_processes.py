"""The Python client with threads, signals, fork, pickling and interpreter exit."""

import concurrent.futures
import multiprocessing
import signal
import sys
import threading

import numpy as np
import pytest

from harness import make_environment, run_program


def sum_object(client, name):
    return int(client.get(name, copy=False).data.sum())


def publish_sum(client, name, result_name):
    client.put(result_name, np.array(sum_object(client, name)))


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_workers_share_a_client_that_has_a_get_in_flight(shared_cluster, stream, method):
    client = shared_cluster.connect("n0")
    client.put(f"{stream}/input", np.ones(200_000, int))
    view = client.get(f"{stream}/input", copy=False).data
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pending_get = pool.submit(client.get, f"{stream}/last", wait=True, timeout=300)
        context = multiprocessing.get_context(method)
        arguments = (client, f"{stream}/input", f"{stream}/sum")
        workers = [context.Process(target=publish_sum, args=arguments) for _ in range(8)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        client.put(f"{stream}/last", b"done")
        assert pending_get.result().data == b"done"
    assert [worker.exitcode for worker in workers] == [0] * 8
    assert [client.get(f"{stream}/sum", version).data for version in range(1, 9)] == [200_000] * 8
    assert view.sum() == 200_000


def test_threads_share_a_client(shared_cluster, stream):
    client = shared_cluster.connect()

    def put_and_sum(index):
        client.put(f"{stream}/{index}", np.ones(index * 500, int))
        return sum_object(client, f"{stream}/{index}")

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert list(pool.map(put_and_sum, range(100))) == list(range(0, 50_000, 500))


@pytest.mark.parametrize("call", ["get", "poll"])
def test_ctrl_c_interrupts_a_call_and_leaves_the_client_usable(shared_cluster, stream, call):
    client = shared_cluster.connect()
    subscription = client.subscribe(stream)

    def wait_for_object():
        return (
            next(subscription).object
            if call == "poll"
            else client.get(stream, wait=True, timeout=None)
        )

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    # The timer's thread can only run if the blocked call has released the GIL.
    timer = threading.Timer(0.3, signal.pthread_kill, (threading.get_ident(), signal.SIGINT))
    with pytest.raises(KeyboardInterrupt):
        timer.start()
        wait_for_object()
    signal.signal(signal.SIGINT, previous_handler)
    client.put(stream, b"a")
    assert wait_for_object().data == b"a"


def test_exit_finishes_async_puts_and_ignores_daemon_threads(shared_cluster, stream):
    script = f"""
import threading, rostrum
def poll_forever(subscription=rostrum.connect().subscribe("unused")):
    while True:
        subscription.poll(0.001)
threading.Thread(target=poll_forever, daemon=True).start()
client = rostrum.connect()
for _ in range(10):
    client.put_async("{stream}", bytes(1_000_000))
"""
    result = run_program(sys.executable, "-c", script, env=make_environment(shared_cluster.space))
    assert (result.stdout, result.stderr) == ("", "")
    assert shared_cluster.connect().stat(stream).version == 10

"""A first `begin_run` that is refused ends none of the stream's producers."""

import concurrent.futures
import itertools
import random
import threading
import time

import pytest

import rostrum

ATTEMPT_COUNT = 50


def is_fenced_by_refused_call(clients, stream, acknowledges_during_call):
    caller, producer, consumer = clients
    caller.create_stream(stream, until_consumed=["analysis"])
    for rank in (0, 1):
        producer.put(f"{stream}/{rank}", b"state", step=1)
    has_returned = threading.Event()

    def put_steps():
        for step in itertools.count(2):
            producer.put(f"{stream}/0", b"state", step=step)
            if has_returned.is_set():
                return

    def acknowledge_step():
        time.sleep(random.uniform(0, 0.004))
        consumer.ack(f"{stream}/1", 1, "analysis")

    with concurrent.futures.ThreadPoolExecutor() as pool:
        puts, acknowledgement = pool.submit(put_steps), pool.submit(acknowledge_step)
        if not acknowledges_during_call:
            acknowledgement.result()
        try:
            caller.begin_run(stream, name_count=2)
        except rostrum.RetiredError:
            time.sleep(0.01)
            has_returned.set()
            return isinstance(puts.exception(), rostrum.FencedError)
        finally:
            has_returned.set()
    return False


def check_producers_continue(start_cluster, acknowledges_during_call):
    cluster = start_cluster(3)
    clients = [node.connect() for node in cluster.nodes]
    fenced_count = sum(
        is_fenced_by_refused_call(clients, f"field{index}", acknowledges_during_call)
        for index in range(ATTEMPT_COUNT)
    )
    assert fenced_count == 0, "a refused begin_run has raised FencedError in a producer"


@pytest.mark.tmpfs
def test_refused_call_fences_no_producer(start_cluster):
    check_producers_continue(start_cluster, acknowledges_during_call=True)

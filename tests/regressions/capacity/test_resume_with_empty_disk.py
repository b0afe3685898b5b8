"""Puts that wait during a resume leave a node with an empty disk its capacity for repair."""

import concurrent.futures
import contextlib
import shutil
import threading
import time

import rostrum
from payloads import MIB, put_until_backpressure
from restarts import resume_space, stop_space
from versions import wait_until_protected

SIZE = 4 * MIB
PRODUCER_COUNT = 24


def resume_with_an_empty_disk(start_cluster):
    cluster = start_cluster(3, ram="128MiB", disk="32MiB")
    producers = [cluster.nodes[index % 3].connect() for index in range(PRODUCER_COUNT)]
    producers[0].create_stream("input", until_consumed=["analysis"])
    for producer in producers[:3]:
        for _ in range(6):
            producer.put("input/0", bytes(SIZE))
    put_until_backpressure(producers[0], "input/0", SIZE)
    stop_space(cluster)
    shutil.rmtree(cluster.nodes[2].data_directory)
    stop_event = threading.Event()

    def put_until_stopped(index):
        while not stop_event.wait(0.01):
            with contextlib.suppress(rostrum.Error):
                producers[index].put(f"input/{index}", bytes(SIZE), timeout=3)

    with concurrent.futures.ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        executor.map(put_until_stopped, range(PRODUCER_COUNT))
        try:
            resume_space(cluster)
            time.sleep(5)
            wait_until_protected(cluster, timeout=90)
        finally:
            stop_event.set()
    for node in cluster.nodes:
        node.kill()
    for producer in producers:
        producer.close(timeout=0)


def test_repair_finishes_after_a_resume(start_cluster):
    for _ in range(2):
        resume_with_an_empty_disk(start_cluster)

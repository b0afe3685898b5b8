"""A worker's check never reads the successor of a deleted input."""

import time

import pytest

import rostrum
from harness import wait_until

pytestmark = pytest.mark.tmpfs


def test_check_ignores_recreated_input(start_cluster):
    cluster = start_cluster(3, rack_count=3)
    producer = cluster.connect("n0")
    executions = []

    def reverse_input(inputs, parameters):
        executions.append((bytes(inputs[0].data).decode(), parameters["input"]))
        return bytes(inputs[0].data)[::-1]

    def start_workers():
        workers = [node.connect() for node in cluster.nodes]
        for worker in workers:
            worker.register_recipe("reverse", reverse_input)
        return workers

    workers = start_workers()
    producer.put("input/0", b"first")
    lineage = rostrum.Lineage("reverse", [("input/0", 1)], {"input": "first"}, single_replica=True)
    producer.put("output/0", b"first"[::-1], lineage=lineage)
    wait_until(lambda: len(executions) >= len(workers), 30, "the checks of the first workers")
    for worker in workers:
        worker.close()
    producer.delete_stream("output")
    producer.delete_stream("input")

    producer.put("input/0", b"second")
    start_workers()
    time.sleep(2)

    status = cluster.get_status()
    assert "mismatched" not in str(status["recipes"]), (status["recipes"], status["problems"])
    assert all(received == expected for received, expected in executions), executions

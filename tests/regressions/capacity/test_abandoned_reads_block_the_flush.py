"""Durable puts and the flush finish beside the repair of small objects on a hard disk."""

import time

import pytest

from harness import capture_error
from storage_loads import put_batch, start_with_spilled_labels

FLUSH_SECONDS = 30  # Slurm's default KillWait.


def check_writes_after_failure(create_cluster, reads_per_second):
    cluster = start_with_spilled_labels(create_cluster, reads_per_second)
    client = cluster.connect("n0")
    client.create_stream("model", durability="disk")
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    time.sleep(25)
    error = capture_error(client.put, "model/0", bytes(400), timeout=20)
    assert put_batch(client, [f"new/{index}" for index in range(50)], bytes(400), 10)[1] == []
    processes = [node.process for node in cluster.nodes[:2]]
    for process in processes:
        process.terminate()
    deadline = time.monotonic() + FLUSH_SECONDS
    while time.monotonic() < deadline and any(process.poll() is None for process in processes):
        time.sleep(0.2)
    exit_codes = [process.poll() for process in processes]
    assert exit_codes == [0, 0] and error is None, f"{exit_codes=}; the durable put had {error=}"


@pytest.mark.large
def test_writes_finish_at_200_reads_per_second(create_cluster):
    check_writes_after_failure(create_cluster, reads_per_second=200)

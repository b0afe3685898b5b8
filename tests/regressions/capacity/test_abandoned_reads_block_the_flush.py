"""While a repair's abandoned reads are queued, durable puts time out and a flush does not end.

Trigger: that of test_repair_of_small_objects_never_finishes_on_a_hard_disk.py, then SIGTERM.
It needs storage_loads.py, from beside that file.

Cause: DiskTier::ReadInlineData and DiskTier::WritePackBlocks (src/store/disk_tier.cc) wait in the
same unbounded FIFO queue for `internal_buffers_`.
"""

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


@pytest.mark.xfail(strict=False)
def test_writes_finish_at_200_reads_per_second(create_cluster):
    check_writes_after_failure(create_cluster, reads_per_second=200)

"""A worker that has raised once gets the task again while another one hangs."""

import os
import threading

import rostrum
from recipes import put_until_lineage, repeat_bytes


def test_regeneration_is_retried_after_a_hang_and_an_exception(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s", worker_timeout="120s")
    is_finished = threading.Event()
    pending_faults = []

    def repeat_bytes_with_faults(inputs, parameters):
        fault = pending_faults.pop(0) if pending_faults else None
        if fault == "hang":
            is_finished.wait()
        elif fault == "raise":
            raise OSError("a transient error")
        return repeat_bytes(inputs, parameters)

    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes_with_faults)
    client = cluster.connect("n0")
    input_data = os.urandom(100_000)
    client.put("input/0", input_data)
    lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
    info = put_until_lineage(cluster, cluster.connect("n4"), "output/0", input_data * 3, lineage)
    is_finished.wait(1)  # The last sample ends.
    pending_faults.extend(["hang", "raise"])
    cluster.get_node("n4").kill()
    try:
        assert bytes(client.get(info.name, info.version, timeout=60).data) == input_data * 3
    finally:
        is_finished.set()
    assert not pending_faults

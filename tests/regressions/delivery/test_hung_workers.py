"""If every worker hangs, a version is lost after worker_timeout."""

import os
import threading

import pytest

import rostrum
from recipes import put_until_lineage, repeat_bytes


def test_version_is_lost_if_every_worker_hangs(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s", worker_timeout="5s")
    is_failing, is_finished = threading.Event(), threading.Event()

    def repeat_bytes_until_failing(inputs, parameters):
        if not is_failing.is_set():
            return repeat_bytes(inputs, parameters)
        is_finished.wait()
        raise OSError("the recipe's filesystem has failed")

    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes_until_failing)
    client = cluster.connect("n0")
    input_data = os.urandom(100_000)
    client.put("input/0", input_data)
    lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
    info = put_until_lineage(cluster, cluster.connect("n4"), "output/0", input_data * 3, lineage)
    is_finished.wait(1)  # The last sample ends.
    is_failing.set()
    cluster.get_node("n4").kill()
    try:
        with pytest.raises(rostrum.LostError):
            client.get(info.name, info.version, timeout=90)
    finally:
        is_finished.set()

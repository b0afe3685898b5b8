"""A regeneration does not wait for a blocked put of its worker's client."""

import concurrent.futures
import os
import sys

import rostrum
from harness import make_environment, spawn_process
from recipes import put_until_lineage, repeat_bytes

WORKER_PROGRAM = """
import time, rostrum
client = rostrum.connect(node="n4")
client.register_recipe("expand", lambda inputs, _parameters: bytes(inputs[0].data) * 3)
time.sleep(600)
"""


def test_regeneration_overtakes_a_blocked_put_of_the_same_name(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    consumer, survivor = cluster.connect("n0"), cluster.connect("n1")
    survivor.register_recipe("expand", repeat_bytes)
    command = [sys.executable, "-c", WORKER_PROGRAM]
    worker = spawn_process(command, env=make_environment(cluster.space))
    try:
        input_data = os.urandom(100_000)
        consumer.put("input/0", input_data)
        consumer.create_stream("output", until_consumed=["analysis"], max_bytes=500_000)
        lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
        info = put_until_lineage(
            cluster, cluster.connect("n4"), "output/0", input_data * 3, lineage
        )
        cluster.get_node("n4").kill()
    finally:
        worker.kill()
        worker.wait()

    with concurrent.futures.ThreadPoolExecutor() as executor:
        next_put = executor.submit(
            survivor.put, "output/0", input_data * 3, lineage=lineage, timeout=70
        )
        assert bytes(consumer.get(info.name, info.version).data) == input_data * 3
        consumer.ack(info.name, info.version, group="analysis")
        assert next_put.result().version == info.version + 1

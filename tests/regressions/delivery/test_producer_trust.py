"""An output relies on lineage only if its producer and its inputs can be checked."""

import os
import threading

import pytest

import rostrum
from recipes import put_until_lineage, repeat_bytes

LINEAGE = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)


def test_producer_that_puts_during_another_sample_is_sampled(start_cluster):
    cluster = start_cluster(4)
    is_running, may_finish = threading.Event(), threading.Event()

    def compute_output(inputs, parameters):
        if parameters:
            is_running.set()
            may_finish.wait()
        return repeat_bytes(inputs, parameters)

    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", compute_output)
    client, first_rank, second_rank = (cluster.connect("n0") for _ in range(3))
    client.put("input/0", b"a")
    put_until_lineage(cluster, client, "output/0", b"aaa", LINEAGE)
    blocking_lineage = rostrum.Lineage(
        "expand", LINEAGE.inputs, {"blocks": True}, single_replica=True
    )
    try:
        first_rank.put("output/1", b"aaa", lineage=blocking_lineage)
        assert is_running.wait(60)
        second_rank.put("output/2", b"other code", lineage=LINEAGE)
        client.stat("output/2")
    finally:
        may_finish.set()
    cluster.wait_until(lambda: len(client.stat("output/2").replicas) == 2, timeout=45)


def test_first_output_of_other_code_survives_an_immediate_failure(start_cluster):
    cluster = start_cluster(4, worker_timeout="5s")
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes)
    client, producer = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", b"a")
    put_until_lineage(cluster, client, "output/0", b"aaa", LINEAGE)
    info = producer.put("output/1", b"other code", lineage=LINEAGE)
    cluster.get_node("n3").kill()
    assert client.get("output/1").data == b"other code"
    assert info.protection == "replicas"


@pytest.mark.xfail(
    reason="with single_replica, only samples of a verified producer are recomputed",
    raises=rostrum.LostError,
    strict=False,
)
def test_rarely_differing_output_survives_a_failure(start_cluster):
    cluster = start_cluster(4, worker_timeout="5s", failure_timeout="2s")
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes)
    client, producer = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", b"a")
    put_until_lineage(cluster, producer, "output/0", b"aaa", LINEAGE)
    producer.put("output/1", b"aab", lineage=LINEAGE)
    cluster.get_node("n3").kill()
    assert client.get("output/1").data == b"aab"


def test_output_of_a_recreated_input_takes_replicas(start_cluster):
    cluster = start_cluster(4)
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes)
    client, producer = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", os.urandom(1000))
    output = repeat_bytes([producer.get("input/0")], {})
    put_until_lineage(cluster, producer, "output/0", output, LINEAGE)

    client.delete_stream("input")
    client.put("input/0", os.urandom(1000))
    for writer in (producer, cluster.connect("n3")):
        assert writer.put("output/0", output, lineage=LINEAGE).protection == "replicas"
    producer = cluster.connect("n3")
    output = repeat_bytes([producer.get("input/0")], {})
    put_until_lineage(cluster, producer, "output/0", output, LINEAGE)

"""Names that await a regeneration delay no other name of a subscription."""

import threading
import time

import pytest

import rostrum

CASES = {"open_queue": (90, 1, 400_000), "credit": (16, 150, 100), "many_names": (600, 8, 100)}


@pytest.mark.parametrize("case", CASES)
def test_readable_name_is_not_delayed(start_cluster, case):
    name_count, version_count, size = CASES[case]
    cluster = start_cluster(7, shards=1, ram="100MB")
    may_run = threading.Event()
    may_run.set()

    def compute_output(_inputs, _parameters):
        may_run.wait()
        return bytes(size)

    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("zeros", compute_output)
    client, producer = cluster.connect("n0"), cluster.connect("n6")
    client.put("input/0", b"input")
    lineage = rostrum.Lineage("zeros", [("input/0", 1)], single_replica=True)
    cluster.wait_until(
        lambda: producer.put("output/warmup", bytes(size), lineage=lineage).protection == "lineage"
    )
    for _ in range(version_count):
        for index in range(name_count):
            producer.put_async(f"output/rank{index}", bytes(size), lineage=lineage)
    producer.flush()
    may_run.clear()
    cluster.nodes[6].kill()

    try:
        subscription = cluster.connect("n3").subscribe("output/rank*")
        start_time = time.monotonic()
        while time.monotonic() < start_time + 2:
            subscription.poll(0.1)
        client.put("output/rank-healthy", bytes(size))
        event = subscription.poll(45)
        while event and event.name != "output/rank-healthy":
            event = subscription.poll(45)
    finally:
        may_run.set()
    assert event

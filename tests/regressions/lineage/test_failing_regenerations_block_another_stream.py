"""A stream takes replicas although the regenerations of another with its recipe keep failing."""

import sys
import threading
import time

import rostrum
from harness import make_environment, spawn_process
from recipes import put_until_lineage

OUTPUT_COUNT = 100


def compute_output(campaign, inputs, parameters):
    time.sleep(0.05)
    return bytes(inputs[0].data) * parameters[f"factor_of_{campaign}"]


def put_outputs(cluster, campaign, node):
    producer = cluster.connect(node)
    lineage = rostrum.Lineage(
        "expand", [("input/0", 1)], {f"factor_of_{campaign}": 3}, single_replica=True
    )
    put_until_lineage(cluster, producer, f"{campaign}/0", b"aaa", lineage)
    for _ in range(OUTPUT_COUNT):
        producer.put(f"{campaign}/0", b"aaa", lineage=lineage)


def test_other_stream_takes_replicas(start_cluster):
    cluster = start_cluster(5, worker_timeout="10s")
    client = cluster.connect("n0")
    client.put("input/0", b"a")
    environment = make_environment(cluster.space) | {"PYTHONPATH": ":".join(sys.path)}
    workers = {
        (campaign, node): spawn_process([sys.executable, __file__, campaign, node], env=environment)
        for campaign, node in [("a", "n3"), ("a", "n4"), ("b", "n1"), ("b", "n4")]
    }
    try:
        put_outputs(cluster, "a", "n4")
        put_outputs(cluster, "b", "n2")
        cluster.get_node("n4").kill()
        for key in [("a", "n3"), ("a", "n4"), ("b", "n4")]:
            workers[key].kill()

        deadline = time.monotonic() + 70
        while count := sum(len(info.replicas) < 2 for info in client.list_versions("b/*")):
            assert time.monotonic() < deadline, f"{count} versions of b still have one replica"
            time.sleep(1)
    finally:
        for worker in workers.values():
            worker.kill()


if __name__ == "__main__":
    worker_client = rostrum.connect(node=sys.argv[2])
    worker_client.register_recipe("expand", lambda *task: compute_output(sys.argv[1], *task))
    threading.Event().wait()

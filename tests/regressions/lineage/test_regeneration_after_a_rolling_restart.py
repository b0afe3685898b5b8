"""After a rolling restart, one node of a full space fails. Its outputs stay readable."""

import contextlib
import hashlib
import time

import pytest

import rostrum
from backpressure import put_unless_full

MIB = 1 << 20


def compute_output(parameters):
    return hashlib.sha256(b"%d" % parameters["index"]).digest() * (parameters["size"] // 32)


def run_recipe(inputs, parameters):
    time.sleep(parameters["seconds"])
    return compute_output(parameters)


def put_output(client, name, index, size=MIB, seconds=0):
    parameters = {"index": index, "size": size, "seconds": seconds}
    lineage = rostrum.Lineage("expand", [("input", 1)], parameters, single_replica=True)
    return client.put(name, compute_output(parameters), lineage=lineage)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("max_plain_count", [23, 1000])
def test_outputs_are_readable_after_one_failure(start_cluster, max_plain_count, is_removed):
    cluster = start_cluster(
        3, rack_count=3, ram="16MiB", disk="80MiB", failure_timeout="1s", worker_timeout="3s"
    )
    clients = [node.connect() for node in cluster.nodes]
    for client in clients:
        client.register_recipe("expand", run_recipe)
    clients[1].put("input", b"seed")
    clients[1].create_stream("warmup", keep_last=1)
    cluster.wait_until(lambda: put_output(clients[0], "warmup", 0, 32).protection == "lineage")
    infos = [
        put_output(clients[0], f"output/{index % 8}", index, seconds=0.4) for index in range(34)
    ]
    for node in cluster.nodes[1:]:
        cluster.wait_for_complete_status(
            lambda status: status["recipes"]["expand"]["worker_domains"] == 3
        )
        time.sleep(1)  # Every worker passes its check for the stream "output".
        node.terminate()
        node.start()
        clients.append(node.connect())
        clients[-1].register_recipe("expand", run_recipe)
        cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    time.sleep(2)
    client = cluster.connect("n1")
    with contextlib.suppress(rostrum.BackpressureError):
        for _ in range(max_plain_count):
            put_unless_full(client, "output/plain", bytes(MIB))
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    cluster.nodes[0].kill()
    cluster.nodes[0].wait_for_state("dead")
    if is_removed:
        cluster.run_cli("node-remove", "n0")
    client = cluster.connect("n1")
    cluster.wait_until(lambda: all(client.stat(info.name, info.version).replicas for info in infos))
    for worker in clients:
        worker.close(timeout=0.2)
    for index, info in enumerate(infos):
        data = client.get(info.name, info.version, copy=True).data
        assert data == compute_output({"index": index, "size": MIB})

"""In a full space, versions with lineage stay readable if the workers restart after a failure."""

import contextlib
import hashlib
import itertools
import sys
import threading
import time

import rostrum

MIB = 1 << 20


def compute_output(index, size):
    return hashlib.sha256(b"%d" % index).digest() * (size // 32)


def put_output(client, name, index, size):
    from backpressure import put_unless_full  # Not on a worker's sys.path.

    lineage = rostrum.Lineage(
        "expand", [("input", 1)], {"index": index, "size": size}, single_replica=True
    )
    return put_unless_full(client, name, compute_output(index, size), lineage=lineage, timeout=4)


def serve_recipe(node, transport):
    client = rostrum.connect(node=node, shared_memory=transport == "local")
    client.register_recipe("expand", lambda _inputs, parameters: compute_output(**parameters))
    threading.Event().wait()


def check_readable(start_cluster, request, transport, size, names):
    """Fill the space with outputs of `size` bytes. The restarted workers use `transport`."""
    from harness import make_environment, spawn_process  # Not on a worker's sys.path.

    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="16MiB")

    def start_worker(node, worker_transport):
        environment = make_environment(cluster.space)
        command = [sys.executable, __file__, node.name, worker_transport]
        worker = spawn_process(command, env=environment)
        request.addfinalizer(worker.wait)
        request.addfinalizer(worker.kill)
        return worker

    clients = [node.connect() for node in cluster.nodes]
    workers = [start_worker(node, "local") for node in cluster.nodes]
    clients[0].put("input", b"seed")
    clients[0].create_stream("warmup", keep_last=1)
    cluster.wait_until(lambda: put_output(clients[0], "warmup", 0, 32).protection == "lineage")
    infos = []
    with contextlib.suppress(rostrum.BackpressureError):
        for index, name in enumerate(names):
            infos.append(put_output(clients[index % 3], name, index, size))
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)

    cluster.nodes[2].kill()
    for worker in workers:
        worker.kill()
    cluster.nodes[2].wait_for_state("dead")
    time.sleep(5)  # Conversions run while the recipe has no worker.
    for node in cluster.nodes[:2]:
        start_worker(node, transport)
    time.sleep(5)  # Regenerations that no reader awaits run first.
    for info in infos:
        assert clients[0].get(info.name, info.version).checksum == info.checksum
    cluster.wait_for_status(lambda status: "has no worker" not in str(status["problems"]))


def test_large_outputs_with_local_workers(start_cluster, request):
    names = (f"output/{index}" for index in itertools.count())
    check_readable(start_cluster, request, "local", MIB, names)


def test_small_outputs_with_tcp_workers(start_cluster, request):
    names = (f"output/{index % 3}" for index in itertools.count())
    check_readable(start_cluster, request, "tcp", MIB // 4, names)


if __name__ == "__main__":
    serve_recipe(*sys.argv[1:])

"""A worker stays while versions rely on it, and ends with its space."""

import os
import subprocess
import threading

import rostrum
from harness import EXECUTABLE, make_environment, spawn_process
from recipes import put_until_lineage, repeat_bytes


def test_worker_command_exits_when_its_space_is_discarded(start_cluster):
    cluster = start_cluster(3)
    command = [EXECUTABLE, "worker", f"--space={cluster.space}", "--recipe=expand", "--", "true"]
    environment = make_environment(cluster.space)
    with spawn_process(command, env=environment, stderr=subprocess.PIPE, text=True) as worker:
        try:
            assert "Serving" in worker.stderr.readline()
            cluster.run_cli("down", "--discard")
            assert worker.wait(30) == 3
            assert "was deleted" in worker.stderr.read()
        finally:
            worker.kill()


def test_closing_worker_outlasts_a_shard_without_a_leader(start_cluster):
    cluster = start_cluster(3, failure_timeout="20s")
    clients = [node.connect() for node in cluster.nodes]
    for client in clients[:2]:
        client.register_recipe("expand", repeat_bytes)
    data = os.urandom(100_000)
    clients[2].put("input/0", data)
    lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
    put_until_lineage(cluster, clients[2], "output/0", data * 3, lineage)

    for node in cluster.nodes[1:]:
        node.freeze()
    closer = threading.Thread(target=clients[0].close)
    closer.start()
    closer.join(6)  # A report fails after 3 s.
    is_waiting = closer.is_alive()
    for node in cluster.nodes[1:]:
        node.resume()
    closer.join()
    assert is_waiting
    assert len(clients[2].stat("output/0").replicas) >= 2

"""A full space with one smaller disk drains after its nodes restart one at a time."""

import time

import pytest

import rostrum
from backpressure import put_unless_full
from payloads import put_until_backpressure

MIB = 1 << 20


def test_next_stage_can_put(create_cluster):
    cluster = create_cluster(3, ram="16MiB", disk="40MiB", failure_timeout="2s", shards=2)
    cluster.nodes[1].options["disk"] = "16MiB"
    cluster.start()
    clients = [node.connect() for node in cluster.nodes]
    consumer = clients[0]
    consumer.create_stream("field", until_consumed=["analysis"])
    consumer.create_stream("reduced", keep_last=1)
    for client in clients:  # The next stage has been running.
        client.put("reduced", bytes(MIB))
    infos = []
    with pytest.raises(rostrum.BackpressureError):
        while True:
            rank = len(infos) % 3
            infos.append(put_unless_full(clients[rank], f"field/{rank}", bytes(MIB), timeout=1))
    for node in cluster.nodes:
        node.terminate()
        node.start()
    for info in infos[:10]:
        consumer.put("reduced", bytes(MIB))
        consumer.ack(info.name, info.version, group="analysis")


def test_next_stage_can_put_while_the_last_node_stays_down(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="16MiB", failure_timeout="1s")
    clients = [node.connect() for node in cluster.nodes]
    for client in clients:
        put_until_backpressure(client, "field/0", MIB)
    for node in cluster.nodes[:2]:
        node.terminate()
        node.start()
    cluster.nodes[2].terminate()
    time.sleep(40)  # Over 30 times `failure_timeout`.
    cluster.connect("n0").put("reduced", bytes(MIB))

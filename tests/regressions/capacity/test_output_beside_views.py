"""Consumers' views of their inputs leave the capacity for their outputs."""

from payloads import MIB, put_payload, put_until_backpressure

RANK_COUNT = 72


def test_output_fits_while_consumers_hold_their_inputs(start_cluster):
    cluster = start_cluster(3, ram="32MiB", disk="32MiB")
    clients = [node.connect() for node in cluster.nodes]
    clients[0].create_stream("input", until_consumed=["analysis"])
    infos, _ = put_until_backpressure(clients[0], "input/0", MIB)
    inputs = [
        clients[rank % 3].get(info.name, version=info.version, copy=False)
        for rank, info in enumerate(infos[:RANK_COUNT])
    ]
    put_payload(clients[0], "output/0", inputs[0].step, MIB, timeout=30)

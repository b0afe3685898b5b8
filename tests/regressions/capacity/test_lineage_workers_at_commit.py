"""A put takes replicas if its recipe has lost its workers by the time of the commit."""

import os

import numpy as np

import rostrum
from recipes import put_until_lineage


def tile_input(inputs, _parameters):
    return np.tile(inputs[0].data, 3)


def test_put_that_commits_after_its_workers_closed_survives_one_failure(start_cluster):
    cluster = start_cluster(5, worker_timeout="5s")
    workers = [cluster.connect(node) for node in ("n1", "n2")]
    for worker in workers:
        worker.register_recipe("tile", tile_input)
    client, producer = cluster.connect("n0"), cluster.connect("n4")
    client.put("input/0", np.frombuffer(os.urandom(100_000), "u1"))
    expected = tile_input([client.get("input/0")], {})
    lineage = rostrum.Lineage("tile", [("input/0", 1)], single_replica=True)
    put_until_lineage(cluster, producer, "output/0", expected, lineage)

    def close_workers():
        for worker in workers:
            worker.close()

    with producer.allocate("output/1", expected.shape, expected.dtype, lineage=lineage) as writer:
        writer.data[:] = expected
        close_workers()
    cluster.get_node("n4").kill()
    np.testing.assert_array_equal(client.get("output/1", timeout=45).data, expected)

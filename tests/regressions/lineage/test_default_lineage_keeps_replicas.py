"""Without `single_replica`, a version depends neither on its recipe nor on a worker."""

import pytest

import rostrum
from recipes import put_until_lineage, repeat_bytes

INPUTS = [("input/0", 1)]


def test_version_that_no_worker_reproduces_survives_a_failure(start_cluster):
    cluster = start_cluster(4, worker_timeout="5s")
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes)
    client, producer = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", b"a")
    trusted_lineage = rostrum.Lineage("expand", INPUTS, single_replica=True)
    put_until_lineage(cluster, producer, "output/0", b"aaa", trusted_lineage)

    info = producer.put("output/1", b"aab", lineage=rostrum.Lineage("expand", INPUTS))
    assert (info.protection, len(info.replicas)) == ("replicas", 2)
    cluster.get_node("n3").kill()
    result = client.get("output/1")
    assert result.data == b"aab"
    assert (result.lineage.recipe, result.lineage.inputs) == ("expand", INPUTS)


def test_single_replica_must_be_a_bool(shared_cluster):
    lineage = rostrum.Lineage("expand", INPUTS, single_replica="no")
    with pytest.raises(rostrum.InvalidArgumentError, match="single_replica is 'no'"):
        shared_cluster.connect().put("output/0", b"aaa", lineage=lineage)

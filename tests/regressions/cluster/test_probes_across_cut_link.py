"""A shard's leader probes a holder through other nodes if its own link to the holder is cut."""

import pytest

import rostrum
from network_faults import block_both_directions
from recipes import copy_input

DATA = b"x" * 100_000


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(6, rack_count=3, shards=1, ram="32MB", disk="32MB")


@pytest.fixture
def network(cluster, shape_network):
    return shape_network(cluster)


@pytest.fixture
def holder(cluster, network):
    """Start the cluster, and return a node that joins last, and so does not lead the shard."""
    *cluster.nodes, node = cluster.nodes
    cluster.start()
    cluster.nodes.append(node)
    node.start()
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    return node


def cut_link_to_leader(cluster, network, node):
    status = cluster.wait_for_status(lambda status: status["shards"][0]["leader"])
    block_both_directions(network, [cluster.get_node(status["shards"][0]["leader"])], [node])


def test_resume_step_is_found(cluster, network, holder):
    producer = network.connect(holder)
    producer.create_stream("field", tolerated_failures=0)
    run = producer.begin_run("field", 1)
    assert cluster.get_holders(producer.put("field/0", DATA, step=7, run=run.id)) == [holder]
    client = network.connect(cluster.nodes[0])
    cut_link_to_leader(cluster, network, holder)
    assert client.find_complete_step("field/*", 1, timeout=30) == 7
    assert client.begin_run("field", 1, timeout=30).step == 7


def test_version_of_restarted_holder_is_regenerated(cluster, network, holder):
    workers = [node for node in cluster.nodes if node.rack != holder.rack]
    for node in workers:
        network.connect(node).register_recipe("copy", copy_input)
    client, producer = network.connect(workers[0]), network.connect(holder)
    client.put("input/0", DATA)
    lineage = rostrum.Lineage("copy", [("input/0", 1)], single_replica=True)
    cluster.wait_until(
        lambda: producer.put("output/0", DATA, lineage=lineage).protection == "lineage"
    )
    assert cluster.get_holders(client.stat("output/0")) == [holder]
    producer.close()
    cut_link_to_leader(cluster, network, holder)
    holder.kill()
    holder.start()
    assert bytes(client.get("output/0", timeout=40).data) == DATA


def test_version_of_restarted_holder_is_declared_lost(cluster, network, holder):
    with network.connect(holder) as producer:
        producer.create_stream("field", tolerated_failures=0)
        run = producer.begin_run("field", 1)
        assert cluster.get_holders(producer.put("field/0", DATA, step=7, run=run.id)) == [holder]
    client = network.connect(cluster.nodes[0])
    cut_link_to_leader(cluster, network, holder)
    holder.kill()
    holder.start()
    with pytest.raises(rostrum.LostError):
        client.get("field/0", timeout=40)
    with pytest.raises(rostrum.LostError):
        client.find_complete_step("field/*", 1, timeout=30)

"""A node that replaces one at a small --max-copies takes all of its replicas."""

import pytest

from payloads import put_until_backpressure


def fill_copies_and_create_retaining_stream(start_cluster):
    cluster = start_cluster(3, max_copies=64, failure_timeout="2s")
    client = cluster.connect("n0")
    for node in cluster.nodes:
        put_until_backpressure(node.connect(), "data/0", 100, timeout=1)
    client.create_stream("output", keep_last=16)
    return cluster


@pytest.mark.parametrize("has_same_name", [True, False])
def test_replacement_fits_beside_a_later_retaining_stream(start_cluster, has_same_name):
    cluster = fill_copies_and_create_retaining_stream(start_cluster)
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    if has_same_name:
        cluster.nodes[2].restart(disk="empty")
    else:
        cluster.add_node()
    cluster.wait_for_status(lambda status: status["versions"]["under_protected"] == 0, timeout=30)


def test_drain_to_an_equal_node_beside_a_later_retaining_stream(start_cluster):
    cluster = fill_copies_and_create_retaining_stream(start_cluster)
    cluster.add_node()
    cluster.run_cli("drain", "n2", "--timeout=30s")


def test_drain_to_an_equal_node_that_has_taken_a_put(start_cluster):
    cluster = fill_copies_and_create_retaining_stream(start_cluster)
    cluster.add_node().connect().put("output/0", b"x")
    cluster.run_cli("drain", "n2", "--timeout=30s")

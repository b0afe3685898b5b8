"""A small node limits the space only if repair needs it while all nodes are up."""

from payloads import MIB, put_payload, put_until_backpressure


def test_puts_continue_after_a_large_node_fails(create_cluster):
    cluster = create_cluster(4, ram="16MiB", disk="256MiB", failure_timeout="2s")
    cluster.nodes[3].options["disk"] = "16MiB"
    cluster.start()
    client = cluster.connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    for step in range(1, 33):  # Twice the capacity of n3.
        put_payload(client, "field/0", step, MIB, timeout=60)


def test_backpressure_names_the_node_that_limits_the_space(create_cluster):
    cluster = create_cluster(3, ram="16MiB", disk="256MiB")
    cluster.nodes[2].options["disk"] = "16MiB"
    cluster.start()
    client = cluster.connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    _, error = put_until_backpressure(client, "field/0", MIB)
    assert 'the failure domain of node "n2" limits the space' in str(error)

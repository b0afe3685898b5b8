"""A recipe gets the run of an input whose stream has been deleted."""

import pytest

import rostrum


def describe_input(inputs, _parameters):
    return b"run %d, step %d" % (inputs[0].run, inputs[0].step)


@pytest.mark.parametrize("is_recreated", [False, True])
def test_output_regenerates_from_a_deleted_input(start_cluster, is_recreated):
    cluster = start_cluster(4, ram="16MB")
    clients = [node.connect() for node in cluster.nodes]
    for client in clients:
        client.register_recipe("describe", describe_input)
    client, producer = clients[0], clients[3]
    client.put("snapshot/0", b"data", step=5, run=client.begin_run("snapshot", 1).id)
    output = describe_input([producer.get("snapshot/0")], {})
    lineage = rostrum.Lineage("describe", [("snapshot/0", 1)], single_replica=True)
    cluster.wait_until(lambda: producer.put("out", output, lineage=lineage).protection == "lineage")
    cluster.nodes[3].kill()
    client.delete_stream("snapshot")
    if is_recreated:
        client.put("snapshot/0", b"other", step=6, run=client.begin_run("snapshot", 1).id)
    assert client.get("out").data == output

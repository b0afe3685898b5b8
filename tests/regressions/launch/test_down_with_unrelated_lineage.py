"""`down` tolerates a silent node that holds only replicated versions, also beside lineage."""

import pytest

import rostrum


@pytest.mark.parametrize("has_lineage", [True, False], ids=["lineage", "control"])
def test_down_tolerates_a_silent_node(start_cluster, has_lineage):
    cluster = start_cluster(4, failure_timeout="10s")
    clients = [node.connect() for node in cluster.nodes]
    clients[3].put("other/0", bytes(200_000))
    clients[0].put("input/0", bytes(200_000))
    if has_lineage:
        for client in clients[:3]:
            client.register_recipe("copy", lambda inputs, parameters: bytes(inputs[0].data))
        options = {"lineage": rostrum.Lineage("copy", inputs=[("input/0", 1)], single_replica=True)}
        cluster.wait_until(
            lambda: clients[0].put("output/0", bytes(200_000), **options).protection == "lineage"
        )
        assert cluster.get_holders(clients[0].stat("output/0")) == cluster.nodes[:1]
    cluster.nodes[3].kill()
    cluster.run_cli("down")

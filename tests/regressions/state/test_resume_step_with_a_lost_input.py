"""A step search skips a step that cannot be regenerated, because its input is lost."""

import pytest

import rostrum
from recipes import copy_input


@pytest.mark.parametrize("outputs", [["field/0"], ["middle", "field/0"]], ids=len)
def test_resume_step_is_readable(start_cluster, outputs):
    cluster = start_cluster(5, rack_count=5, tolerated_failures=2)
    for node in cluster.nodes:
        node.connect().register_recipe("copy", copy_input)
    producer = cluster.nodes[4].connect()
    for stream in ("input", "middle", "field"):
        producer.create_stream(stream, tolerated_failures=1)
    input_holders = cluster.get_holders(producer.put("input", b"seed"))
    client = next(node for node in cluster.nodes if node not in input_holders).connect()
    cluster.wait_until(
        lambda: set(cluster.get_holders(client.put("field/0", b"", step=1))) - set(input_holders)
    )
    chain = [("input", 1)]

    def put_next_output():
        lineage = rostrum.Lineage("copy", chain[-1:], {}, single_replica=True)
        info = producer.put(outputs[len(chain) - 1], b"seed", step=2, lineage=lineage)
        if info.protection == "lineage" and set(cluster.get_holders(info)) <= set(input_holders):
            chain.append((info.name, info.version))
        return len(chain) > len(outputs)

    cluster.wait_until(put_next_output)
    for node in input_holders:
        node.kill()

    with pytest.raises(rostrum.LostError, match="step 2"):
        client.begin_run("field", name_count=1)
    step = client.begin_run("field", name_count=1, accept_loss=True).step
    assert client.get("field/0", step=step).step == step

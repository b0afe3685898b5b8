"""The only holder of a chain of versions fails under load."""

import itertools

import numpy as np
import pytest

import rostrum
from recording_client import generate_payload


def regenerate_payload(inputs, parameters):
    for item in inputs:
        content = np.frombuffer(item.data, np.uint8)
        np.testing.assert_array_equal(content, generate_payload(item.name, item.step))
    return generate_payload(**parameters).data


@pytest.mark.parametrize("kind", ["freeze", "wipe"])
def test_chain_regenerates_although_its_inputs_retire(start_cluster, start_run, kind):
    cluster = start_cluster(6, rack_count=6, ram="32MB")
    run = start_run(cluster)
    holder = cluster.nodes[5]
    producer, consumer = run.connect(holder), run.connect(cluster.nodes[3])
    for node in cluster.nodes[3:5]:
        node.connect().register_recipe("chain", regenerate_payload)
    run.start_workers(cluster.nodes[:2])
    steps = itertools.count(1)

    def put_output(name, inputs):
        parameters = {"name": name, "step": next(steps)}
        record = producer.put(
            **parameters, lineage=rostrum.Lineage("chain", inputs, parameters, single_replica=True)
        )
        return (name, record["version"]) if record.get("kind") == "lineage" else None

    sources = [(f"source/{index}", 1) for index in range(6)]
    for name, _ in sources:
        consumer.put(name, 1)
    chain = []
    for _ in range(3):
        chain.append(cluster.wait_until(lambda: put_output("chain/0", sources + chain[-1:])))

    run.inject_fault(kind, [holder])
    consumer.retire(*sources[0])
    subscription = consumer.subscribe(["chain/0"])
    kinds = [consumer.poll(subscription, 60)["kind"] for _ in range(chain[-1][1])]
    assert set(kinds) == {"data"}
    run.wait_for_repair()
    assert cluster.get_status("n3")["recipes"]["chain"]["regenerations"] == 3
    run.recover_space()
    run.finish_and_check()

"""The holder of any earlier object of a regenerated version restores it."""

import contextlib
import os
import time

import rostrum

INPUT_DATA = os.urandom(300_000)
REPEAT_COUNT = 100
# Only nodes with these options can hold the output, so no repair adds a copy between the faults.
LARGE_NODE_OPTIONS = {"ram": "256MB", "disk": "256MB"}


def expand_input(inputs, _parameters):
    return bytes(inputs[0].data) * REPEAT_COUNT


def put_with_lineage(cluster, producer):
    def put_output():
        lineage = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
        info = producer.put("output/0", INPUT_DATA * REPEAT_COUNT, lineage=lineage)
        if info.protection == "lineage":
            return info
        time.sleep(1)
        producer.retire(info.name, info.version)
        return None

    return cluster.wait_until(put_output, description="a put to rely on lineage")


def test_holder_of_the_first_regeneration_restores_the_version(start_cluster):
    cluster = start_cluster(7, ram="16MB", disk="16MB", failure_timeout="2s", worker_timeout="2s")
    client = cluster.connect("n0")
    workers = [cluster.connect(node) for node in ("n1", "n2")]
    for worker in workers:
        worker.register_recipe("expand", expand_input)
    client.put("input/0", INPUT_DATA)
    holders = [cluster.add_node(**LARGE_NODE_OPTIONS) for _ in range(2)]
    spare_node = cluster.add_node(**LARGE_NODE_OPTIONS)  # A put needs three such nodes.
    output = put_with_lineage(cluster, holders[0].connect())
    cluster.run_cli("drain", spare_node.name, "--allow-capacity-loss")

    def wait_for_regeneration():
        cluster.wait_until(
            lambda: list(map(cluster.get_holders, client.list("output/*"))) == [holders[-1:]],
            description=f"the regeneration on {holders[-1].name}",
        )

    holders[0].kill()
    wait_for_regeneration()
    holders[1].freeze()
    holders[1].wait_for_state("dead")
    holders.append(cluster.add_node(**LARGE_NODE_OPTIONS))
    wait_for_regeneration()
    for worker in workers:
        worker.close(timeout=0)
    holders[-1].kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    holders[-2].resume()
    holders[-2].wait_for_state("up")

    def read_output():
        with contextlib.suppress(rostrum.LostError):
            return bytes(client.get(output.name, output.version).data)

    data = cluster.wait_until(read_output, 60, "the version to return")
    is_intact = data == INPUT_DATA * REPEAT_COUNT
    assert is_intact

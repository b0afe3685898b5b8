"""A version that was read counts as consumed, although it is regenerated and then lost."""

import pytest

import rostrum


def test_acknowledgement_consumes_a_read_version(start_cluster):
    cluster = start_cluster(7, tolerated_failures=2)
    workers = [node.connect() for node in cluster.nodes]
    for worker in workers:
        worker.register_recipe("expand", lambda inputs, _: bytes(inputs[0].data) * 30000)
    reader = cluster.connect("n0", shared_memory=False)
    reader.put("input", b"seed")
    reader.create_stream("field", until_consumed=["analysis"], tolerated_failures=1)

    def put_output(name):
        return workers[6].put(
            name,
            b"seed" * 30000,
            lineage=rostrum.Lineage("expand", [("input", 1)], single_replica=True),
        )

    cluster.wait_until(lambda: put_output("field/warmup").protection == "lineage")
    put_output("field/0")
    reader.get("field/0")
    cluster.nodes[6].kill()
    cluster.wait_for_complete_status(
        lambda status: status["recipes"]["expand"]["regenerations"] > 1
    )
    for worker in workers:
        worker.close()
    cluster.wait_until(lambda: len(reader.stat("field/0").replicas) == 2)
    for holder in cluster.get_holders(reader.stat("field/0")):
        holder.kill()
    cluster.wait_until(
        lambda: "field/0" in cluster.run_cli("ls", "--versions", "--state=lost").stdout
    )
    reader.ack("field/0", 1, "analysis")
    with pytest.raises(rostrum.RetiredError):
        reader.stat("field/0")

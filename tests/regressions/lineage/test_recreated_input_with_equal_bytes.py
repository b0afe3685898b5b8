"""An output does not rely on a recreated input that differs only in its metadata."""

import pytest

import rostrum

LINEAGE = rostrum.Lineage("describe", [("input/0", 1)], single_replica=True)


def describe_input(inputs, _parameters):
    return repr((inputs[0].step, inputs[0].run, inputs[0].attrs)).encode()


@pytest.mark.parametrize("difference", ["step", "attrs", "run"])
def test_output_takes_replicas(start_cluster, difference):
    def put_input(step=1, attrs=None):
        run = source.begin_run("input", 1).id if difference == "run" else None
        source.put("input/0", b"data", step=step, attrs=attrs or {"unit": "m"}, run=run)

    def put_output():
        return producer.put("output", output, lineage=LINEAGE).protection

    cluster = start_cluster(3, ram="16MB")
    for node in cluster.nodes:
        node.connect().register_recipe("describe", describe_input)
    source, producer = cluster.connect(), cluster.connect()
    put_input()
    with producer.subscribe("input/*") as subscription:
        output = describe_input([subscription.poll(60).object], {})
    cluster.wait_until(lambda: put_output() == "lineage")
    source.delete_stream("input")
    put_input(**{"step": {"step": 2}, "attrs": {"attrs": {"unit": "km"}}, "run": {}}[difference])
    assert put_output() == "replicas"
    producer.get("input/0")
    assert put_output() == "replicas"  # It has read both inputs.
    producer = cluster.connect()
    output = describe_input([producer.get("input/0")], {})
    cluster.wait_until(lambda: put_output() == "lineage")

"""An output does not rely on a recreated input, if its producer has read both versions."""

import time

import rostrum
from harness import capture_error
from recipes import put_until_lineage, repeat_bytes

LINEAGE = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)


def repeat_bytes_slowly(inputs, parameters):
    time.sleep(0.5)  # The run time of the recipe, which sets the pause between samples.
    return repeat_bytes(inputs, parameters)


def test_output_of_the_deleted_input_survives_a_failure(start_cluster):
    cluster = start_cluster(4, worker_timeout="10s")
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes_slowly)
    source, producer = cluster.connect("n0"), cluster.connect("n3")
    source.put("input/0", b"first")
    output = repeat_bytes([producer.get("input/0")], {})
    probe = put_until_lineage(cluster, producer, "output/probe", output, LINEAGE)
    producer.retire(probe.name, probe.version)

    source.delete_stream("input")
    source.put("input/0", b"second")
    producer.get("input/0")
    producer.put("output/0", output, lineage=LINEAGE)
    cluster.get_node("n3").kill()
    error = capture_error(source.get, "output/0")
    assert error is None, f"one failure has lost an acknowledged version: {error}"

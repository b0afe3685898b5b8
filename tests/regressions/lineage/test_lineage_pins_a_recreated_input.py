"""An output relies on the wrong input, and is lost with one node although its recipe is correct.

Trigger: a client reads ("input/0", 1). The stream is deleted and filled again, and the client reads
the new ("input/0", 1), as a prefetching thread does, before it puts the output of the first one.

Cause: VersionChecksums::RecordVersion (src/client/version_checksums.cc) keeps one fingerprint per
name and version, and replaces it. The put then pins the new input, which it was not computed from.
"""

import time

import pytest

import rostrum
from harness import capture_error
from recipes import put_until_lineage, repeat_bytes

LINEAGE = rostrum.Lineage("expand", [("input/0", 1)])


def repeat_bytes_slowly(inputs, parameters):
    time.sleep(0.5)  # The run time of the recipe, which sets the pause between samples.
    return repeat_bytes(inputs, parameters)


def check_output_survives(start_cluster, reads_new_input):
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
    if reads_new_input:
        producer.get("input/0")
    producer.put("output/0", output, lineage=LINEAGE)
    cluster.get_node("n3").kill()
    error = capture_error(source.get, "output/0")
    assert error is None, f"one failure has lost an acknowledged version: {error}"


@pytest.mark.xfail(strict=False)
def test_output_of_the_deleted_input_survives_a_failure(start_cluster):
    check_output_survives(start_cluster, reads_new_input=True)

"""After one node's failure, a consumer stalls for good although each of its steps frees capacity.

Trigger: an ordinary fault. One of three nodes of a full space dies, and repair takes the survivors
above their limits. A consumer then puts one retained output, of half of the size, before it
acknowledges each input. It is refused after about 40% of the inputs, with a third of the disk free.
All outputs together would fit below the limit.

Cause: IsPutAdmitted (src/store/admission.cc) discounts what repair has added (`excess`) only if
`peer_used <= used / 2`. That ends once the outputs reach a third of the remaining inputs, and the
node is still above its limit then. No further input is acknowledged, so it stays there.
"""

import pytest

from harness import capture_error
from storage_loads import KIB, fill_space, wait_for_repair

INPUT_SIZE = 256 * KIB


def check_consumer_finishes(start_cluster, has_failure):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="64MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("snapshot", until_consumed=["analysis"])
    fill_space(client, ["snapshot/0"], INPUT_SIZE)
    input_count = client.stat("snapshot/0").version
    if has_failure:
        cluster.nodes[2].kill()
        cluster.nodes[2].wait_for_state("dead")
        assert wait_for_repair(cluster)["versions"]["under_protected"] == 0

    for version in range(1, input_count + 1):
        output = bytes(client.get("snapshot/0", version=version).data[: INPUT_SIZE // 2])
        error = capture_error(client.put, "result/0", output, timeout=30)
        assert error is None, f"the output of input {version} of {input_count} is refused: {error}"
        client.ack("snapshot/0", version, group="analysis")


@pytest.mark.xfail(reason="admission counts what repair has added")
def test_consumer_drains_a_full_space_after_a_repair(start_cluster):
    check_consumer_finishes(start_cluster, has_failure=True)

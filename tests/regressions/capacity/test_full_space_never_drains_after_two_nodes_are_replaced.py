"""After two failed nodes were replaced by new ones, a full space refuses the next stage's output.

Trigger: two ordinary faults, one after the other, while a consumer is stalled. Each time a node
dies, a node with another name joins its rack, and `status` returns to survivable_failures=1. Nobody
runs `node-remove`. A put of 1 kB is then refused for good, beside 58 MB of free space on that node.

Cause: the dead node still counts for its rack's size, so GetUsableShare halves the limit of its
replacement, and the space's average level exceeds that limit. ReserveUsage::RecordSpaceLevel
(src/store/admission.cc) takes that level as filled by puts, so each new node starts with its whole
reserve used, although no put has taken any. One domain with a reserve cannot take two replicas.
"""

import time

import pytest

from harness import capture_error
from storage_loads import KIB, fill_space, wait_for_repair, wait_until_protected


def check_output_after_replacements(start_cluster, keeps_names):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="64MiB", failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("snapshot", until_consumed=["analysis"])
    fill_space(client, ["snapshot/0"], 256 * KIB)
    for node in cluster.nodes[1:3]:
        node.kill()
        node.wait_for_state("dead")
        assert wait_for_repair(cluster)["versions"]["under_protected"] == 0
        if keeps_names:
            node.restart(disk="empty")
        else:
            cluster.add_node(rack=node.rack)
        wait_until_protected(cluster)
        time.sleep(5)  # Rebalancing starts one failure_timeout after the join.

    error = capture_error(client.put, "reduced/0", bytes(KIB), timeout=30)
    assert error is None, f"the next stage cannot put its first output: {error}"


@pytest.mark.xfail(reason="a new node starts with its reserve used")
def test_next_stage_can_put_after_replacements_with_new_names(start_cluster):
    check_output_after_replacements(start_cluster, keeps_names=False)

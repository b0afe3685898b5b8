"""Repair, gets, durable puts and a flush make progress while a repair saturates slow disks."""

from storage_loads import LABEL_NAMES, put_batch, start_with_spilled_labels

READS_PER_SECOND = 200
# More than the disks read before the first batches have waited for a `failure_timeout`.
REPAIRED_COUNT = 4000


def test_space_works_during_a_repair_from_hard_disks(create_cluster):
    cluster = start_with_spilled_labels(create_cluster, READS_PER_SECOND)
    client = cluster.connect("n0")
    client.create_stream("model", durability="disk")
    cluster.nodes[2].kill()
    cluster.nodes[2].wait_for_state("dead")
    status = cluster.wait_for_complete_status(
        lambda status: status["versions"]["under_protected"] > 2 * REPAIRED_COUNT
    )
    remaining_count = status["versions"]["under_protected"] - REPAIRED_COUNT
    cluster.wait_for_complete_status(
        lambda status: status["versions"]["under_protected"] < remaining_count, timeout=120
    )

    assert client.get(LABEL_NAMES[-1], version=75).data == bytes(400)
    client.put("model/0", bytes(400))
    assert put_batch(client, [f"new/{index}" for index in range(50)], bytes(400), 60)[1] == []
    for node in cluster.nodes[:2]:
        node.process.terminate()
    assert [node.wait_for_exit() for node in cluster.nodes[:2]] == [0, 0]

"""After a network outage of 15 s, the manual's consumer loop exits with 0 without some snapshots.

Trigger: two of six hosts are cut off for 15 s while the analysis has a backlog. No process fails,
and every snapshot is readable again long before the stream is closed.

Cause: the loops of docs/tutorial.md, docs/migration.md, docs/task-queues.md and
examples/lammps/reduce.py acknowledge a `lost` event without a message. The version returns, but
only the group's next subscription receives it, and the running one ends normally beside it. None of
these pages says to subscribe again, or to check `list_unacknowledged`, before closing the next
stream.
"""

import time

import pytest

from manual_programs import (
    create_tutorial_streams,
    start_program,
    wait_until_protected,
    write_tutorial_programs,
)
from network_faults import block_both_directions

OUTAGE_SECONDS = 15
STEP_COUNT = 20


def count_outputs(create_cluster, shape_network, directory, cut_holder_count):
    """Return the number of outputs when the analysis has exited with 0. A failure restarts it."""
    cluster = create_cluster(6, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    client = cluster.connect()
    create_tutorial_streams(client)
    write_tutorial_programs(directory)
    assert start_program(cluster, directory, "producer.py", 0, STEP_COUNT).wait(60) == 0

    cut_nodes = cluster.get_holders(client.stat("snapshot/0", version=1))[:cut_holder_count]
    other_nodes = [node for node in cluster.nodes if node not in cut_nodes]
    write_tutorial_programs(directory, other_nodes[0])
    block_both_directions(network, cut_nodes, other_nodes)
    with network.enter_host(other_nodes[0]):
        analysis = start_program(cluster, directory, "analysis.py")
    time.sleep(OUTAGE_SECONDS)
    network.heal_partitions()
    wait_until_protected(cluster)
    time.sleep(5)
    client.close_stream("snapshot")
    if analysis.wait(60) != 0:
        assert start_program(cluster, directory, "analysis.py").wait(60) == 0
    return len(list(client.list_versions("energy/*")))


@pytest.mark.xfail(strict=False)
def test_successful_analysis_has_every_snapshot(create_cluster, shape_network, tmp_path):
    assert count_outputs(create_cluster, shape_network, tmp_path, 2) == 2 * STEP_COUNT, (
        "the analysis has exited with 0, but acknowledged, readable snapshots have no output"
    )

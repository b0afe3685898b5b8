"""A short network outage ends the manual's consumer loop with LostError, on the minority side.

Trigger: four of nine hosts are cut off from the other five for 15 s, and three of the controller's
five voters are among the four. The shard that is reported as lost has its quorum on the other side.

Cause: the controller's leader declares the five hosts dead although it is isolated itself
(src/cluster/supervisor.cc, Supervisor::DeclareDeaths). SampleNodes (src/cluster/overlay.cc) then
probes only the nodes that are still alive in that map, so GossipService::ProbeForIsolation clears
`is_isolated`, and IsRaftGroupLost (src/cluster/leader_client.cc) becomes true.
"""

import itertools
import time

import pytest

from manual_programs import (
    create_tutorial_streams,
    read_last_log_line,
    start_program,
    write_tutorial_programs,
)
from network_faults import block_both_directions

OUTAGE_SECONDS = 15
NODE_COUNT = 9
MINORITY_SIZE = 4


def select_minority(status, has_controller):
    """Return the names of a minority that lacks the quorum of some shard."""

    def has_quorum(names, group):
        return 2 * len(set(names) & set(group["voters"])) > len(group["voters"])

    return next(
        names
        for names in itertools.combinations(
            [node["name"] for node in status["nodes"]], MINORITY_SIZE
        )
        if has_quorum(names, status["controller"]) == has_controller
        and not all(has_quorum(names, shard) for shard in status["shards"])
    )


def run_analysis_through_outage(create_cluster, shape_network, directory, has_controller):
    """Return the error of the tutorial's analysis on a host of the minority, or None."""
    cluster = create_cluster(NODE_COUNT, ram="16MB")
    network = shape_network(cluster)
    cluster.start()
    client = cluster.connect()
    create_tutorial_streams(client)
    minority = list(map(cluster.get_node, select_minority(cluster.get_status(), has_controller)))
    write_tutorial_programs(directory, minority[0])
    with network.enter_host(minority[0]):
        analysis = start_program(cluster, directory, "analysis.py")
        assert start_program(cluster, directory, "producer.py", 0, 1).wait(60) == 0
    client.get("energy/1", wait=True)
    cluster.wait_until(lambda: not client.list_unacknowledged("snapshot/*", "analysis").ranges)

    block_both_directions(network, minority, [n for n in cluster.nodes if n not in minority])
    time.sleep(OUTAGE_SECONDS)
    network.heal_partitions()
    time.sleep(3)
    error = None if analysis.poll() is None else read_last_log_line(directory, "analysis.py")
    analysis.kill()
    return error


@pytest.mark.xfail(reason="an isolated controller declares deaths")
def test_consumer_on_the_minority_side_gets_no_lost_error(create_cluster, shape_network, tmp_path):
    error = run_analysis_through_outage(create_cluster, shape_network, tmp_path, True)
    assert error is None, "a client that reaches 4 of 9 failure domains must wait, and not fail"

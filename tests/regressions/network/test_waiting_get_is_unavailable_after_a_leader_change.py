"""A waiting get ends as unavailable, although its shard has had a new leader for seconds.

Trigger: the shard's leader is killed in the last 4 s of the wait, which is at any time for a loop
that polls with a timeout of up to 4 s and catches `NotFoundError`.

Cause: GetHandlers::AwaitRecord (src/node/session/get_handlers.cc) sets the lookup's `wait_time`
once, and LeaderClient (src/cluster/leader_client.cc) resends that request unchanged. The new leader
waits for the full time again, which ends after the call's deadline.
"""

import threading

import pytest

from harness import capture_error


def check_wait_ends_with_not_found(start_cluster, kills_leader):
    cluster = start_cluster(3, shards=1)
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    client_node, follower = (node for node in cluster.nodes if node is not leader)
    client = client_node.connect()
    timer = threading.Timer(9, (leader if kills_leader else follower).kill)
    timer.start()
    error = capture_error(client.get, "absent", wait=True, timeout=12)
    timer.join()
    assert error.startswith("NotFoundError"), error


@pytest.mark.xfail(strict=False)
def test_wait_ends_with_not_found_after_a_leader_change(start_cluster):
    check_wait_ends_with_not_found(start_cluster, kills_leader=True)

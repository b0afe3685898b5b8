"""A voter that is restored from a backup never catches up, while `status` first counts it.

Trigger: each host has its own copy of the space directory (docs/operating.md#starting). One host is
backed up while its node is stopped, and later restored. That is the only failure in the first
test. In the second, another node is killed after `status` has reported no problem.

Cause: the backup contains `shutdown-records/NODE`, so RpcHost's constructor (src/raft/host.cc)
gives the rolled-back member its former MemberId. The leader keeps its `match_index`, and
Leader::HandleRejection (src/raft/leader.cc) never goes below that. The rejections still count as
replies, so the leader does not step down when it depends on this member.
"""

import time

import pytest

import rostrum
from harness import capture_error
from unshared_hosts import back_up_host, restore_host, start_unshared_cluster, wait_until_healthy


def restore_follower(create_cluster, includes_space_directory):
    """Return the cluster, the shard's leader, and the follower that was not restored."""
    cluster = start_unshared_cluster(create_cluster)
    client = cluster.connect()
    client.put("model", b"old")
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    restored = next(node for node in cluster.nodes[1:] if node is not leader)
    restored.terminate()
    backup = back_up_host(restored)
    restored.start()
    wait_until_healthy(cluster)
    for _ in range(20):
        client.put("model", b"new")
    restored.kill()
    restore_host(restored, backup, includes_space_directory)
    restored.start()
    wait_until_healthy(cluster)
    return cluster, leader, next(node for node in cluster.nodes if node not in (leader, restored))


def check_next_failure_is_tolerated(create_cluster, includes_space_directory):
    _, leader, follower = restore_follower(create_cluster, includes_space_directory)
    follower.kill()
    with rostrum.connect(leader.options["space"]) as client:
        error = capture_error(client.put, "model", b"next", timeout=30)
    assert error is None, f"one failure after `survivable_failures` was 1: {error}"


@pytest.mark.xfail(strict=False)
def test_space_is_protected_again_after_a_restore(create_cluster):
    cluster, _, _ = restore_follower(create_cluster, includes_space_directory=True)
    time.sleep(25)
    status = cluster.get_status()
    assert status["survivable_failures"] == 1, status["problems"]


@pytest.mark.xfail(strict=False)
def test_puts_continue_through_the_next_failure(create_cluster):
    check_next_failure_is_tolerated(create_cluster, includes_space_directory=True)

"""A voter that is restored with its own space directory catches up."""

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


def test_puts_continue_through_the_next_failure(create_cluster):
    check_next_failure_is_tolerated(create_cluster, includes_space_directory=True)

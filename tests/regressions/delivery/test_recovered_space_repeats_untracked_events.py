"""In a recovered space, a leader change repeats no held event, even an untracked one."""

import pytest

from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor


def count_repeats(start_cluster, event_count):
    cluster = start_cluster(3, ram="128MB", disk="1GB", **RECOVERY_OPTIONS)
    cluster.connect("n1").create_stream("task", until_consumed=["workers"])
    stop_survivor(cluster)
    recover_from_survivor(cluster)
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    client = cluster.connect("n1")
    for index in range(event_count):
        client.put_async(f"task/{index % 100}", b"")
    client.flush()
    subscription = client.subscribe("task/*", group="workers")
    received_count = sum(1 for _ in iter(lambda: subscription.poll(3), None))
    assert received_count >= event_count
    cluster.get_node("n0").kill()  # The survivor leads the recovered shards.
    return sum(1 for _ in iter(lambda: subscription.poll(5), None))


@pytest.mark.large
def test_leader_change_repeats_no_held_event(start_cluster):
    assert count_repeats(start_cluster, 67_000) == 0

"""A nack takes effect after a new leader has refused the member's late claim."""

import time

from consumer_groups import GROUP, PATTERN, start_queue_cluster
from events import drain_events

TASK_COUNT = 8


def count_repeated_tasks(start_cluster, pauses_node):
    cluster = start_queue_cluster(start_cluster, 3, shards=1)
    member_node = cluster.add_node()
    client = member_node.connect()
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    other_client = next(n for n in cluster.nodes if n not in (leader, member_node)).connect()
    for index in range(TASK_COUNT):
        client.put(f"task/{index}", b"x")
    with client.subscribe(PATTERN, group=GROUP) as member:
        held_events = [member.poll(30) for _ in range(TASK_COUNT)]
        with other_client.subscribe(PATTERN, group=GROUP) as other_member:
            time.sleep(0.5)
            if pauses_node:
                member_node.freeze()
            leader.kill()
            other_member.poll(2)
            member_node.resume()
            drain_events(other_member, idle_timeout=1.5)
        repeated_events = drain_events(member, idle_timeout=1, should_ack=True)
        for event in held_events:
            event.nack()
        repeated_events += drain_events(member, idle_timeout=5, should_ack=True)
    return len({event.name for event in repeated_events})


def test_nack_repeats_the_tasks_after_a_late_claim(start_cluster):
    assert count_repeated_tasks(start_cluster, pauses_node=True) == TASK_COUNT

"""`rostrum group show` lists a member that has ended and still holds a task."""

import time

from consumer_groups import GROUP, PATTERN, show_group, start_queue_cluster


def count_listed_unacknowledged_events(start_cluster, polls_until_end):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect()
    client.put("task/0", b"x")
    client.close_stream("task")
    with client.subscribe(PATTERN, group=GROUP) as hung_member:
        assert hung_member.poll(30).name == "task/0"
        if polls_until_end:
            assert list(hung_member) == []
        with cluster.connect().subscribe(PATTERN, group=GROUP) as waiting_member:
            assert waiting_member.poll(3) is None
            assert not waiting_member.ended
            time.sleep(1)
            return sum(member["unacknowledged"] for member in show_group(cluster)["members"])


def test_show_lists_an_ended_member_that_holds_a_task(start_cluster):
    assert count_listed_unacknowledged_events(start_cluster, polls_until_end=True) == 1

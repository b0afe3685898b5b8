"""A member that blocks its group is missing from `group show`, so it cannot be evicted.

Trigger: on a closed stream, a member hands its last task to a thread, and its loop ends. The thread
hangs. The member keeps the task and every other member waits for it, but `group show` omits the
member, `status` reports no problem, and `group evict` fails with "not found".

Cause: `SubscriptionFeed::EndSubscription` (src/node/subscription/subscription_feed.cc) calls
`GroupMember::LeaveAssigner` even if the member stays registered with its shards. Only the assigner
answers `DescribeGroup` and `EvictMember`.
"""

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

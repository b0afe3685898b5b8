"""max_in_flight must count an event whose name a new shard leader has given to another member."""

import pytest


@pytest.mark.xfail(strict=False, reason="the event stops counting when its name moves")
def test_member_at_its_limit_gets_no_event_after_a_leader_change(start_cluster):
    cluster = start_cluster(5, shards=1)
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    nodes = [node for node in cluster.nodes if node != leader]
    producer = nodes[0].connect()
    for index in range(200):
        producer.put_async(f"task/{index}", b"")
    producer.flush()
    members = [
        node.connect().subscribe("task/*", group="label", max_in_flight=1) for node in nodes * 2
    ]
    events = [member.poll(60) for member in members]
    assert all(events)
    # A member that registers late with the new leader finds that its name has moved.
    nodes[0].freeze()
    leader.kill()
    cluster.wait_until(
        lambda: (
            cluster.get_status(nodes[1].name)["shards"][0]["leader"] not in (None, "", leader.name)
        )
    )
    nodes[0].resume()
    assert [member.poll(0.5) for member in members] == [None] * len(members)

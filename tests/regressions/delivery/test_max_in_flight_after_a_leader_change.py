"""max_in_flight must count an event whose name a new shard leader has given to another member."""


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


def test_member_at_its_limit_gets_no_event_after_its_node_and_its_name_have_changed(start_cluster):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect("n0")
    client.put("task/0", b"")
    patterns = ["task/*", "other/*"]
    with cluster.connect("n1").subscribe(patterns, group="label", max_in_flight=1) as member:
        assert member.poll(60).name == "task/0"
        cluster.get_node("n1").kill()
        with client.subscribe("task/*", group="label") as successor:
            event = successor.poll(60)
            client.put("other/0", b"")
            assert member.poll(2) is None
            event.ack()
        assert member.poll(60).name == "other/0"

"""max_in_flight must also count the events that a member received from its previous node."""


def test_member_at_its_limit_gets_no_event_from_its_next_node(start_cluster):
    cluster = start_cluster(3, shards=16)
    producer = cluster.connect()
    for index in range(200):
        producer.put_async(f"task/{index}", b"")
    producer.flush()
    # The shards answer in any order, so one failover can keep the limit by chance.
    for node in 4 * cluster.nodes:
        with node.connect().subscribe("task/*", group="label", max_in_flight=1) as subscription:
            event = subscription.poll(60)
            node.restart()
            assert subscription.poll(2) is None
            event.ack()

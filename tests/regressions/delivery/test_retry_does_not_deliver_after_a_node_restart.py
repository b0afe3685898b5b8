"""`rostrum group retry` delivers an expired task again after the member's node has restarted."""

from consumer_groups import GROUP, PATTERN, show_group, start_queue_cluster

OPTIONS = {"group": GROUP, "max_in_flight": 1, "ack_timeout": 3, "max_deliveries": 1}


def poll_after_retry(start_cluster, restarts_node):
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect("n0")
    client.put("task/0", b"x")
    with client.subscribe(PATTERN, **OPTIONS) as subscription:
        assert subscription.poll(30).name == "task/0"
        cluster.wait_until(lambda: show_group(cluster)["parked"])
        assert subscription.poll(0.5) is None
        if restarts_node:
            cluster.get_node("n0").restart()
        assert subscription.poll(3) is None
        assert cluster.run_cli("group", "retry", GROUP).stdout == "released 1 parked versions\n"
        event = subscription.poll(15)
    return event and (event.name, event.delivery_count)


def test_retry_delivers_the_version_after_a_node_restart(start_cluster):
    assert poll_after_retry(start_cluster, restarts_node=True) == ("task/0", 1)

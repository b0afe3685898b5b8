"""A new member receives a returned version while the member that skipped it runs."""


def test_next_subscription_receives_a_returned_version(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("snapshot", until_consumed=["analysis"], tolerated_failures=0)
    (holder,) = cluster.get_holders(cluster.connect("n4").put("snapshot/0", b"data"))
    holder.freeze()
    first = client.subscribe("snapshot/*", group="analysis")
    event = first.poll(60)
    assert event.kind == "lost"
    event.ack()
    holder.resume()
    cluster.wait_for_status(lambda status: "skipped as lost" in str(status["problems"]))
    with client.subscribe("snapshot/*", group="analysis") as second:
        event = second.poll(60)
    assert event is not None and (event.kind, event.version) == ("data", 1)

"""A group acknowledges a `lost` event, and the version's holder returns."""

import pytest

import rostrum


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("data", tolerated_failures=0, until_consumed=["analysis"])
    (holder,) = cluster.get_holders(cluster.connect("n4").put("data/0", b"unread"))
    holder.freeze()
    with pytest.raises(rostrum.LostError):
        client.get("data/0")
    with client.subscribe("data/*", group="analysis") as subscription:
        event = subscription.poll(60)
        assert event.kind == "lost"
        event.ack()
    assert client.list_unacknowledged("data/*", "analysis").ranges == []
    holder.resume()
    cluster.wait_for_status(
        lambda status: (status["versions"]["live"], status["versions"]["lost"]) == (1, 0)
    )
    return cluster


def test_new_subscription_receives_the_version_and_retires_it(cluster):
    client = cluster.connect("n0")
    assert client.list_unacknowledged("data/*", "analysis").ranges == [("data/0", range(1, 2))]
    status = cluster.wait_for_status(lambda status: "skipped as lost" in str(status["problems"]))
    assert status["streams"]["data"]["groups"]["analysis"]["unacknowledged"] == 1
    with client.subscribe("data/*", group="analysis") as subscription:
        event = subscription.poll(60)
        assert bytes(event.object.data) == b"unread"
        event.ack()
    with pytest.raises(rostrum.RetiredError):
        client.get("data/0")


def test_import_keeps_the_unread_version(cluster, tmp_path):
    client = cluster.connect("n0")
    cluster.run_cli("export", "data", tmp_path / "archive")
    client.delete_stream("data")
    cluster.run_cli("import", tmp_path / "archive")
    assert bytes(client.get("data/0").data) == b"unread"
    with client.subscribe("data/*", group="analysis") as subscription:
        assert subscription.poll(60).kind == "data"

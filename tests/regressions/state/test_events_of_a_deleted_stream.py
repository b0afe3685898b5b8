"""A subscription has no gaps, so it reports the versions that a deletion has removed."""

import pytest


def check_pending_version_is_reported(client, group):
    run = client.begin_run("field", name_count=2)
    # The step stays pending, so its version is not delivered before the deletion.
    with client.subscribe("field/*", group=group, complete_steps=True) as subscription:
        client.put("field/0", b"state", step=1, run=run.id)
        client.delete_stream("field")
        assert [event.name for event in subscription] == ["field/0"]


def test_undelivered_versions_are_reported(start_cluster):
    check_pending_version_is_reported(start_cluster(3).connect(), group=None)


@pytest.mark.xfail(
    reason="a deletion frees the acknowledgements of a group", raises=AssertionError, strict=True
)
def test_undelivered_versions_are_reported_to_a_group(start_cluster):
    check_pending_version_is_reported(start_cluster(3).connect(), group="analysis")


def test_backlog_is_reported_without_the_versions_of_the_successor(shared_cluster, stream):
    client = shared_cluster.connect()
    name = f"{stream}/0"
    with client.subscribe(f"{stream}/*") as subscription:
        for _ in range(1000):
            client.put_async(name, b"old")
        client.flush()
        client.delete_stream(stream)
        for _ in range(1001):
            client.put_async(name, b"new")
        client.flush()
        events = list(subscription)
    ranges = [range(event.version, event.last_version + 1) for event in events]
    assert [version for versions in ranges for version in versions] == list(range(1, 1001))
    assert all(event.kind == "retired" or event.object.data == b"old" for event in events)


def test_versions_are_reported_after_a_rollback_of_another_stream(start_cluster):
    client = start_cluster(3).connect()
    with client.subscribe(["field/*", "other/*"]) as subscription:
        client.put("field/0", b"state")
        client.delete_stream("field")
        client.put("other/0", b"state", step=1)
        client.retire_after_step("other/*", 0)
        client.close_stream("other")
        assert "field/0" in [event.name for event in subscription]


def test_backlog_is_reported_once_through_several_rollbacks(start_cluster):
    client = start_cluster(3, shards=1).connect()
    names = [f"field/{index}" for index in range(5000)]
    with client.subscribe(["field/*", "other/*"]) as subscription:
        for name in names * 2:
            client.put_async(name, b"old")
        client.flush()
        client.delete_stream("field")
        for _ in range(3):
            client.put("field/0", b"new")
        events = []
        for _ in range(3):
            client.put("other/0", b"state", step=1)
            client.retire_after_step("other/*", 0)
            events += [subscription.poll(30) for _ in range(300)]
        client.close_stream("other")
        events += subscription
    versions = {name: [] for name in names}
    for event in events:
        if event.name in versions:
            versions[event.name] += range(event.version, event.last_version + 1)
    assert versions == {name: [1, 2] for name in names}


@pytest.mark.xfail(
    reason="only the leader's cursors record the deleted versions",
    raises=AssertionError,
    strict=True,
)
def test_versions_are_reported_after_a_failover(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    with client.subscribe("field/*") as subscription:
        client.put("field/0", b"state")
        client.delete_stream("field")
        for node in cluster.nodes:
            node.kill()
            node.restart()
            cluster.wait_until_ready()
        assert [event.name for event in subscription] == ["field/0"]

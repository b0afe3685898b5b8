"""Runs, rollbacks and imported numbers after a recovery that loses the end of every shard's log."""

import pytest

import rostrum
from restarts import RECOVERY_OPTIONS, recover_from_survivor, start_nodes, stop_survivor


def poll_until_step(subscription, step):
    """Return the kinds of the events up to the data of `step`."""
    kinds = []
    while event := subscription.poll(timeout=60):
        kinds.append(event.kind)
        if event.kind == "data" and event.step == step:
            return kinds
    pytest.fail(f"step {step} did not follow {kinds}")


def test_lost_steps_runs_and_rollbacks(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    client = cluster.connect("n0")
    first_run = client.begin_run("field", name_count=2)
    client.put("field/0", b"state", step=1, run=first_run.id)
    client = stop_survivor(cluster)
    client.put("field/1", b"state", step=1, run=first_run.id)
    lost_run = client.begin_run("field", name_count=2)
    subscription = cluster.connect().subscribe("frame/*")
    client.retire_after_step("frame/*", 0)
    assert subscription.poll(60).kind == "rollback"

    client = recover_from_survivor(cluster)
    with pytest.raises(rostrum.LostError, match="recover"):
        client.find_complete_step("field/*", name_count=2)
    with pytest.raises(rostrum.LostError, match="recover"):
        client.begin_run("field", name_count=2)
    client.retire_after_step("field/*", 0)
    run = client.begin_run("field", name_count=2)
    assert run.step is None
    assert run.id > lost_run.id
    client.put("field/0", b"state", step=1, run=run.id)
    assert client.begin_run("field", name_count=2).step is None

    client.put("frame/0", b"state", step=1)
    assert client.find_complete_step("frame/*", name_count=2) is None
    assert "rollback" not in poll_until_step(subscription, 1)
    client.retire_after_step("frame/*", 0)
    client.put("frame/0", b"state", step=2)
    assert "rollback" in poll_until_step(subscription, 2)


def test_recovery_skips_beyond_a_lost_import(start_cluster, disk_directory):
    archive = disk_directory / "model.archive"
    source, target = start_cluster(3, **RECOVERY_OPTIONS), start_cluster(3, **RECOVERY_OPTIONS)
    stop_survivor(source)
    imported_version = recover_from_survivor(source).put("model/weights", b"first").version
    source.run_cli("export", "model", archive)
    stop_survivor(target)
    target.run_cli("import", archive)
    assert recover_from_survivor(target).put("model/weights", b"other").version > imported_version


def lose_second_name(start_cluster):
    """Return a recovered cluster whose log has only the first name of step 1, and a client."""
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    cluster.connect("n0").put("field/0", b"state", step=1)
    stop_survivor(cluster).put("field/1", b"state", step=1)
    return cluster, recover_from_survivor(cluster)


def test_copy_reports_a_lost_step(start_cluster, disk_directory):
    cluster, _ = lose_second_name(start_cluster)
    cluster.run_cli("export", "field", disk_directory / "archive")
    copy = start_cluster(3)
    copy.run_cli("import", disk_directory / "archive")
    with pytest.raises(rostrum.LostError, match="recover"):
        copy.connect().find_complete_step("field/*", name_count=2)


def test_subscription_reports_a_name_that_the_log_lacks(start_cluster):
    _, client = lose_second_name(start_cluster)
    client.close_stream("field")
    assert [event.kind for event in client.subscribe("field/1")] == ["lost"]
    with client.subscribe("field/1", group="analysis") as subscription:
        subscription.poll(60).ack()
    assert not list(client.subscribe("field/1", group="analysis"))


@pytest.mark.xfail(reason="no log entry or copy has the name", raises=AssertionError, strict=True)
def test_pattern_reports_a_name_without_a_surviving_copy(start_cluster):
    _, client = lose_second_name(start_cluster)
    client.close_stream("field")
    assert "field/1" in [event.name for event in client.subscribe("field/*")]


def test_backlog_reports_the_skipped_numbers(start_cluster):
    _, client = lose_second_name(start_cluster)
    _, (name, (version,)) = client.list_unacknowledged("field/0", "analysis").ranges
    with pytest.raises(rostrum.LostError):
        client.get(name, version=version)
    client.ack(name, version, "analysis")
    assert client.list_unacknowledged("field/0", "analysis").ranges == [(name, range(1, 2))]


def test_surviving_copy_reveals_a_name_that_the_log_lacks(start_cluster, disk_directory):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    cluster.connect("n0").create_stream("field", durability="disk")
    stop_survivor(cluster).put("field/1", b"state")
    survivor, *holders = cluster.nodes
    for node in holders:
        node.kill()
    start_nodes([survivor])
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    with survivor.connect().subscribe("field/*") as subscription:
        for node in holders:
            node.start()
        event = subscription.poll(60)
        assert (event.kind, event.name) == ("lost", "field/1")
    cluster.run_cli("export", "field", disk_directory / "archive")
    copy = start_cluster(3)
    copy.run_cli("import", disk_directory / "archive")
    with pytest.raises(rostrum.LostError):
        copy.connect().get("field/1")


def test_acknowledgement_adds_no_name_to_patterns(start_cluster):
    _, client = lose_second_name(start_cluster)
    with client.subscribe("field/never-put", group="analysis") as subscription:
        subscription.poll(60).ack()
    client.close_stream("field")
    assert [info.name for info in client.list("field/*")] == ["field/0"]
    assert {event.name for event in client.subscribe("field/*")} == {"field/0"}
    assert {name for name, _ in client.list_unacknowledged("field/*", "other").ranges} == {
        "field/0"
    }

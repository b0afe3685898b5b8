"""A rollback event makes a consumer discard no live version."""

import contextlib

import rostrum
from events import collect_steps, describe_events, drain_events
from harness import wait_until
from run_steps import put_step


def test_event_has_a_pattern_that_omits_subscribed_names(shared_cluster, stream):
    client = shared_cluster.connect()
    with client.subscribe(f"{stream}/*") as subscription:
        for pattern, expected in ((f"{stream}/1", f"{stream}/1"), (f"{stream}/*", None)):
            put_step(client, 20, [1], stream)
            assert subscription.poll(60).kind == "data"
            client.retire_after_step(pattern, 10)
            event = subscription.poll(60)
            assert (event.kind, event.name, event.pattern) == ("rollback", stream, expected)


def test_event_of_a_timed_out_rollback_precedes_a_later_put(start_cluster):
    client = start_cluster(3, shards=1, ram="256MB", failure_timeout="60s").connect()
    for step in range(1, 401):  # Their retirement takes many log entries.
        for rank in range(100):
            client.put_async(f"field/{rank}", b"", step=step)
    client.flush(timeout=None)
    subscription = client.subscribe("field/summary")
    with contextlib.suppress(rostrum.UnavailableError):
        client.retire_after_step("field/*", 0, timeout=0.02)
    client.put("field/summary", b"new", step=1)
    events = [subscription.poll(60)]
    events += drain_events(subscription) if events[0].kind == "data" else [subscription.poll(60)]
    assert collect_steps(events) == {("field/summary", 1)}, describe_events(events)


def test_open_subscription_receives_the_imported_steps_and_no_rollback(start_cluster, tmp_path):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_step(client, 10, run=client.begin_run("field", name_count=2).id)
    put_step(client, 20, run=client.begin_run("field", name_count=2).id)
    with client.subscribe("field/*", complete_steps=True) as subscription:
        assert all(subscription.poll(60) for _ in range(4))
    cluster.run_cli("export", "field", tmp_path / "archive")
    client.delete_stream("field")

    subscription = client.subscribe("field/*", complete_steps=True)
    cluster.run_cli("import", tmp_path / "archive")
    events = []

    def poll_event():
        with contextlib.suppress(rostrum.InvalidArgumentError):  # From before the run's import.
            events.extend(filter(None, [subscription.poll(1)]))
        return len(events) == 4

    wait_until(poll_event)
    assert [event.kind for event in events] == ["data"] * 4

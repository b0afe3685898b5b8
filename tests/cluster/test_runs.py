"""Runs: fencing, the resume step, keep_steps, rollback events and complete_steps."""

import concurrent.futures
import json
import os
import signal
import subprocess
import sys

import pytest

import rostrum
from harness import make_environment, spawn_process, wait_until


def put_step(client, stream, step, ranks=(0, 1), **options):
    for rank in ranks:
        client.put(f"{stream}/{rank}", f"{options.get('run')}".encode(), step=step, **options)


def is_live(client, name, step):
    try:
        client.stat(name, step=step)
    except rostrum.RetiredError:
        return False
    return True


def poll_events(subscription, count):
    events = [subscription.poll(30) for _ in range(count)]
    assert None not in events
    assert subscription.poll(0.2) is None
    return events


def test_run_resumes_from_the_newest_complete_step(shared_cluster, stream):
    client = shared_cluster.connect()
    assert client.begin_run(stream, name_count=2) == rostrum.Run(1, None)
    put_step(client, stream, 10, run=1)
    put_step(client, stream, 20, ranks=[0], run=1)
    assert client.begin_run(stream, name_count=3) == rostrum.Run(2, 10)
    assert not is_live(client, f"{stream}/0", 20)
    put_step(client, stream, 20, run=2)
    # Each step is judged by the name_count of its own run.
    assert client.begin_run(stream, name_count=1) == rostrum.Run(3, 10)
    assert client.put_async(f"{stream}/0", bytes(100_000), step=15, run=3).result().run == 3
    assert client.begin_run(stream, name_count=2) == rostrum.Run(4, 15)
    assert [client.get(f"{stream}/0", step=step).run for step in (10, 15)] == [1, 3]
    assert client.get_run(stream) == rostrum.RunStatus(4, 15, name_count=2, rollback_count=3)


def test_job_of_a_deleted_stream_stays_fenced(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1, run=client.begin_run(stream, 2).id)
    for _ in range(2):
        client.delete_stream(stream)
        client.create_stream(stream)
    assert client.begin_run(stream, 2) == rostrum.Run(2, None)
    with pytest.raises(rostrum.FencedError):
        put_step(client, stream, 2, run=1)
    assert client.begin_run(f"{stream}_other", 2).id == 1


def test_import_revives_no_run_of_the_deleted_stream(shared_cluster, stream, tmp_path):
    client = shared_cluster.connect()
    put_step(client, stream, 1, run=client.begin_run(stream, 2).id)
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    client.begin_run(stream, 2)
    client.delete_stream(stream)
    shared_cluster.run_cli("import", tmp_path / "archive")
    with pytest.raises(rostrum.FencedError):
        put_step(client, stream, 2, run=1)
    assert client.begin_run(stream, 2) == rostrum.Run(3, 1)


def test_put_needs_the_current_run_and_a_higher_step(shared_cluster, stream):
    client = shared_cluster.connect()
    with pytest.raises(rostrum.FencedError, match="has no run"):
        client.put(f"{stream}/0", b"", step=1, run=1)
    put_step(client, stream, 10, run=client.begin_run(stream, 2).id)
    put_step(client, stream, 30, ranks=[0], run=client.begin_run(stream, 2).id)
    for rank, step, run, error in [
        (0, 40, 1, rostrum.FencedError),
        (0, 40, 3, rostrum.FencedError),
        (7, 40, None, rostrum.FencedError),
        (0, 30, 2, rostrum.AlreadyExistsError),
        (7, 10, 2, rostrum.AlreadyExistsError),
        (0, 20, 2, rostrum.InvalidArgumentError),
        (1, 5, 2, rostrum.InvalidArgumentError),
        (1, None, 2, rostrum.InvalidArgumentError),
    ]:
        with pytest.raises(error):
            client.put(f"{stream}/{rank}", b"", step=step, run=run)
    assert [info.version for info in client.list(f"{stream}/*")] == [2, 1]


def test_paused_job_cannot_write_after_its_replacement_has_begun(shared_cluster, stream):
    client = shared_cluster.connect()
    program = f"""
import rostrum
client = rostrum.connect()
for step in range(1, 10**6):
    for rank in range(8):
        client.put(f"{stream}/{{rank}}", b"1", step=step)
"""
    run = client.begin_run(stream, 8)
    environment = make_environment(shared_cluster.space) | {"ROSTRUM_RUN": f"{stream}:{run.id}"}
    job = spawn_process([sys.executable, "-c", program], env=environment, stderr=subprocess.PIPE)
    try:
        wait_until(lambda: client.find_complete_step(f"{stream}/*", 8))
        os.kill(job.pid, signal.SIGSTOP)
        run = client.begin_run(stream, 8)
        put_step(client, stream, run.step + 1, ranks=range(4), run=run.id)
        os.kill(job.pid, signal.SIGCONT)
        assert b"FencedError" in job.communicate(timeout=60)[1]
    finally:
        job.kill()
    assert client.find_complete_step(f"{stream}/*", 5) == run.step


def test_environment_gives_the_run_of_one_stream(shared_cluster, stream, monkeypatch):
    client = shared_cluster.connect()
    client.begin_run(stream, 1)
    monkeypatch.setenv("ROSTRUM_RUN", f"{stream}:1")
    assert client.put(stream, b"", step=1).run == 1
    assert client.put(f"{stream}_other", b"").run == 0
    for text in (stream, f"{stream}:", f"{stream}:1x", f"{stream}:-1", ":1"):
        monkeypatch.setenv("ROSTRUM_RUN", text)
        with pytest.raises(rostrum.InvalidArgumentError, match="STREAM:ID"):
            client.put(stream, b"", step=2)


def test_concurrent_callers_get_different_runs(shared_cluster, stream):
    clients = [node.connect() for node in shared_cluster.nodes] * 2
    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        runs = pool.map(lambda client: client.begin_run(stream, 2).id, clients)
        assert sorted(runs) == [1, 2, 3, 4, 5, 6]


def test_delayed_begin_run_spares_the_later_runs(start_cluster):
    cluster = start_cluster(5)
    client = cluster.connect("n4")
    put_step(client, "field", 1, run=client.begin_run("field", 2).id)
    cluster.nodes[4].freeze()
    assert client.begin_run("field", 2) == rostrum.Run(2, 1)
    put_step(client, "field", 2, ranks=[0], run=2)
    cluster.nodes[4].resume()
    cluster.nodes[4].wait_for_state("up")
    put_step(cluster.connect("n4"), "field", 2, ranks=[1], run=2)
    assert client.begin_run("field", 2) == rostrum.Run(3, 2)


def test_versions_without_a_run_are_judged_by_the_callers_name_count(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1)
    with pytest.raises(rostrum.RetiredError, match="name_count=3"):
        client.begin_run(stream, name_count=3)
    put_step(client, stream, 2, ranks=[0])
    assert client.begin_run(stream, name_count=2) == rostrum.Run(1, 1)
    assert client.begin_run(stream, name_count=5) == rostrum.Run(2, 1)
    assert client.get(f"{stream}/0", step=1).run == 0


def test_begin_run_refuses_a_first_start_after_complete_steps_retired(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, keep_last=1)
    put_step(client, stream, 1, run=client.begin_run(stream, 2).id)
    put_step(client, stream, 2, ranks=[0], run=1)
    with pytest.raises(rostrum.RetiredError, match="up to step 1"):
        client.begin_run(stream, 2)
    assert is_live(client, f"{stream}/0", 2) and is_live(client, f"{stream}/1", 1)
    client.retire_after_step(f"{stream}/*", 0)
    assert client.begin_run(stream, 2) == rostrum.Run(2, None)


@pytest.mark.parametrize("is_declared_dead", [False, True])
def test_unreachable_holders_are_reported_as_a_loss_not_as_no_step(start_cluster, is_declared_dead):
    cluster = start_cluster(5, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("field", tolerated_failures=0)
    client.put("field/0", b"", step=1)
    (holder,) = cluster.get_holders(cluster.connect("n4").put("field/1", b"", step=1))
    holder.freeze()
    if is_declared_dead:
        holder.wait_for_state("dead")
    with pytest.raises(rostrum.LostError, match="step 1"):
        client.find_complete_step("field/*", 2)
    with pytest.raises(rostrum.LostError, match="step 1"):
        client.begin_run("field", 2)
    holder.resume()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 0)
    assert client.begin_run("field", 2) == rostrum.Run(1, 1)


def test_keep_last_does_not_count_rolled_back_versions(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, keep_last=3)
    put_step(client, stream, 1)
    for _ in range(6):
        put_step(client, stream, 2, ranks=[0])
        assert client.find_complete_step(f"{stream}/*", 2) == 1
        client.retire_after_step(f"{stream}/*", 1)
    for step in (2, 3, 4):
        assert is_live(client, f"{stream}/0", 1)
        put_step(client, stream, step)
    assert not is_live(client, f"{stream}/0", 1)


def test_list_shows_the_version_before_a_rollback(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1)
    put_step(client, stream, 2, ranks=[0, 2])
    client.retire_after_step(f"{stream}/*", 1)
    listing = [(info.name, info.step) for info in client.list(f"{stream}/*")]
    assert listing == [(f"{stream}/0", 1), (f"{stream}/1", 1)]


def test_waiting_get_receives_the_repeat_of_a_rolled_back_step(shared_cluster, stream):
    client = shared_cluster.connect()
    name = f"{stream}/0"
    for step in (1, 2, 3):
        client.put(name, b"old", step=step)
    client.retire_after_step(f"{stream}/*", 1)
    with pytest.raises(rostrum.NotFoundError, match="rolled back"):
        client.get(name, step=2, wait=True, timeout=1)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        waiting_get = pool.submit(client.get, name, step=3, wait=True)
        client.put(name, b"new", step=2)
        assert not concurrent.futures.wait([waiting_get], timeout=0.2).done
        client.put(name, b"new", step=3)
        assert waiting_get.result().data == b"new"
    client.retire(name, 4)
    with pytest.raises(rostrum.RetiredError):
        client.get(name, step=2, wait=True)


@pytest.mark.parametrize("first_name", ["{}/0", "{}"])
def test_keep_steps_counts_only_complete_steps(shared_cluster, stream, first_name):
    client = shared_cluster.connect()
    client.create_stream(stream, keep_steps=2)
    name = first_name.format(stream)
    client.begin_run(stream, 2)
    for step in range(1, 9):
        client.put(name, b"", step=step, run=1)
    for step in (1, 2, 3):
        put_step(client, stream, step, ranks=[1], run=1)
    wait_until(lambda: not is_live(client, name, 1) and not is_live(client, f"{stream}/1", 1))
    for run in range(2, 8):
        assert client.begin_run(stream, 2) == rostrum.Run(run, 3)
        client.put(name, b"", step=4, run=run)
    assert is_live(client, name, 2)
    client.update_stream(stream, keep_steps=1)
    wait_until(lambda: not is_live(client, name, 2))
    assert is_live(client, name, 3)


@pytest.mark.parametrize("group", [None, "analysis"])
def test_rollback_event_separates_the_versions_of_two_attempts(shared_cluster, stream, group):
    client = shared_cluster.connect()
    ranks = range(8)
    with (
        client.subscribe(f"{stream}/*", group=group) as subscription,
        client.subscribe(f"{stream}/other*") as unaffected,
    ):
        put_step(client, stream, 2, ranks=[0])
        assert subscription.poll(30).kind == "data"
        client.retire_after_step(f"{stream}/0*", 1)
        put_step(client, stream, 2, ranks)
        rollback, *events = poll_events(subscription, 9)
        assert (rollback.kind, rollback.name, rollback.step) == ("rollback", stream, 1)
        assert (rollback.object, rollback.version) == (None, 0)
        rollback.ack()
        assert [(event.kind, event.step) for event in events] == [("data", 2)] * 8
        assert unaffected.poll(0) is None
    with client.subscribe(f"{stream}/0") as later:
        assert [event.kind for event in poll_events(later, 2)] == ["retired", "data"]


def test_every_member_receives_the_rollback_and_keeps_its_names(shared_cluster, stream):
    client = shared_cluster.connect()
    members = [node.connect().subscribe(f"{stream}/*", group="g") for node in shared_cluster.nodes]
    events = [[] for _ in members]

    def has_received(count):
        for member, received in zip(members, events, strict=True):
            received.extend(iter(lambda member=member: member.poll(0.05), None))
        return sum(map(len, events)) >= count

    put_step(client, stream, 1, ranks=range(12), run=client.begin_run(stream, 12).id)
    wait_until(lambda: has_received(12))
    put_step(client, stream, 2, ranks=range(12), run=client.begin_run(stream, 12).id)
    wait_until(lambda: has_received(27))
    for member, received in zip(members, events, strict=True):
        member.close()
        index = [event.kind for event in received].index("rollback")
        before, after = received[:index], received[index + 1 :]
        assert {(event.name, event.step + 1) for event in before} == {
            (event.name, event.step) for event in after
        }
    assert sum(map(len, events)) == 27


def test_failover_neither_drops_nor_repeats_a_rollback(start_cluster):
    cluster = start_cluster(5)
    client = cluster.connect("n0")
    client.begin_run("field", 2)
    with cluster.connect("n4").subscribe("field/*") as subscription:
        client.begin_run("field", 2)
        (event,) = poll_events(subscription, 1)
        assert (event.kind, event.step) == ("rollback", None)
        for step in (1, 2):
            put_step(client, "field", step, run=step + 1)
            put_step(client, "field", 9, ranks=[0], run=step + 1)
            client.begin_run("field", 2)
        cluster.nodes[4].kill()
        events = [(event.kind, event.step) for event in poll_events(subscription, 8)]
    assert events[:2] == [("rollback", 1), ("rollback", 2)]
    assert sorted(events[2:]) == [("data", 1)] * 2 + [("data", 2)] * 2 + [("retired", None)] * 2


@pytest.mark.parametrize("size", [10, 1_000_000])
def test_complete_steps_delivers_no_abandoned_or_incomplete_step(shared_cluster, stream, size):
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])

    def put(rank, step, run):
        client.put(f"{stream}/{rank}", bytes(size), step=step, run=run)

    def consume_events(count):
        events = poll_events(subscription, count)
        for event in events:
            assert (event.object is not None) == (event.kind == "data")
            event.ack()
        return sorted((event.kind, event.step) for event in events)

    consumer = shared_cluster.connect("n2")
    with consumer.subscribe(f"{stream}/*", group="analysis", complete_steps=True) as subscription:
        client.begin_run(stream, 2)
        put(0, 1, run=1)
        assert consume_events(0) == []
        client.begin_run(stream, 2)
        assert consume_events(2) == [("retired", None), ("rollback", None)]
        for rank, step in [(0, 1), (0, 2), (1, 2), (0, 3)]:
            put(rank, step, run=2)
        assert consume_events(3) == [("data", 2), ("data", 2), ("incomplete", 1)]
        put(0, 4, run=2)
        put(1, 3, run=2)
        client.close_stream(stream)
        assert consume_events(3) == [("data", 3), ("data", 3), ("incomplete", 4)]
        assert list(subscription) == []
    assert list(client.list(f"{stream}/*")) == []


def list_complete_step_events(client, stream, count):
    with client.subscribe(f"{stream}/*", complete_steps=True) as subscription:
        events = poll_events(subscription, count)
    return sorted((event.step, event.kind) for event in events if event.kind != "retired")


def test_first_run_judges_each_earlier_step(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1)
    client.retire(f"{stream}/1", 1)  # Step 1 was complete nevertheless.
    steps = range(2, 1100)  # More than one page.
    for put in [client.put_async(f"{stream}/0", b"", step=step) for step in steps]:
        put.result()
    put_step(client, stream, 2000)
    assert client.begin_run(stream, 2).step == 2000
    expected = [(1, "data"), *[(step, "incomplete") for step in steps], *[(2000, "data")] * 2]
    assert list_complete_step_events(client, stream, len(expected) + 1) == expected


def test_late_put_of_a_surplus_name_is_complete_only_if_its_step_is(shared_cluster, stream):
    client = shared_cluster.connect()
    client.begin_run(stream, 2)
    put_step(client, stream, 0, ranks=[3], run=1)
    for step in (2, 4):
        put_step(client, stream, step, run=1)
        assert max(list_complete_step_events(client, stream, step + 1)) == (step, "data")
    put_step(client, stream, 6, run=1)
    # Every shard has applied step 4 before any applies step 6.
    assert max(list_complete_step_events(client, stream, 7)) == (6, "data")
    with pytest.raises(rostrum.InvalidArgumentError, match="already complete"):
        put_step(client, stream, 1, ranks=[2], run=1)
    put_step(client, stream, 2, ranks=[2], run=1)
    with pytest.raises(rostrum.InvalidArgumentError, match="already complete"):
        put_step(client, stream, 3, ranks=[2], run=1)
    expected = [(0, "incomplete"), *[(2, "data")] * 3, *[(4, "data")] * 2, *[(6, "data")] * 2]
    assert list_complete_step_events(client, stream, 8) == expected


def test_complete_steps_reports_a_stream_without_a_run(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1)
    with (
        client.subscribe(f"{stream}/*", complete_steps=True) as subscription,
        pytest.raises(rostrum.InvalidArgumentError, match="begin_run"),
    ):
        subscription.poll(30)


def test_runs_survive_a_restart_of_the_space(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_step(client, "field", 1, run=client.begin_run("field", 2).id)
    put_step(client, "field", 2, ranks=[0], run=client.begin_run("field", 2).id)
    cluster.run_cli("down")
    for node in cluster.nodes:
        node.wait_for_exit()
        node.start(wait=False)
    cluster.wait_until_ready()
    client = cluster.connect()
    with pytest.raises(rostrum.FencedError):
        put_step(client, "field", 2, ranks=[1], run=1)
    put_step(client, "field", 2, ranks=[1], run=2)
    assert client.begin_run("field", 2) == rostrum.Run(3, 2)
    assert client.get("field/0", step=1).run == 1


def test_commands(shared_cluster, stream):
    run_cli = shared_cluster.run_cli
    run_cli("stream", "create", stream, "--keep-steps", 1)
    assert run_cli("begin-run", stream, "--name-count", 1).stdout == "1\n"
    put = ["put", f"{stream}/0", "/dev/null", "--step", 5]
    assert run_cli(*put, check=False).returncode == 14
    run_cli(*put, "--run", 1)
    assert run_cli("begin-run", stream, "--name-count", 2).stdout == "2 5\n"
    run_cli("put", f"{stream}/0", "/dev/null", "--step", 6, "--run", 2)
    run_cli("stream", "close", stream)
    lines = run_cli("subscribe", f"{stream}/*", "--complete-steps", "--json").stdout.splitlines()
    events = [(event["kind"], event["step"], event.get("run")) for event in map(json.loads, lines)]
    assert events == [("data", 5, 1), ("incomplete", 6, None)]


def test_version_without_a_step_prevents_a_first_start(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"")
    with pytest.raises(rostrum.RetiredError, match="versions without a run"):
        client.begin_run(stream, 1)


def test_derived_stream_takes_no_run(shared_cluster, stream):
    client = shared_cluster.connect()
    put_step(client, stream, 1, run=client.begin_run(stream, 2).id)
    with client.subscribe(f"{stream}/0") as subscription:
        sequence = subscription.poll(30).sequence
    with pytest.raises(rostrum.InvalidArgumentError, match="sequence of an event"):
        client.put(f"{stream}/1", b"", step=2, run=1, sequence=sequence)
    put_step(client, f"{stream}_output", 1, ranks=[0], sequence=sequence)
    with pytest.raises(rostrum.InvalidArgumentError, match="sequences of events"):
        client.begin_run(f"{stream}_output", 1)
    put_step(client, f"{stream}_output", 1, ranks=[1], sequence=sequence)


def test_status_names_runs_that_make_no_progress(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("without_run", keep_steps=1)
    client.begin_run("miscounted", 2)
    for step in range(110):
        client.put("without_run/0", b"", step=step)
        client.put("miscounted/0", b"", step=step, run=1)
    client.put("fenced", b"", step=1, run=client.begin_run("fenced", 1).id)
    client.retire("fenced", 1)
    with pytest.raises(rostrum.RetiredError):
        client.begin_run("fenced", 1)
    causes = ['"without_run" retains', '"miscounted" has over', '"fenced" refuses puts']
    cluster.wait_for_status(
        lambda status: all(" ".join(status["problems"]).count(cause) == 1 for cause in causes)
    )
    client.begin_run("without_run", 1)
    client.begin_run("miscounted", 1)
    client.delete_stream("fenced")
    cluster.wait_for_status(lambda status: not status["problems"])


def test_transfer_to_a_complete_steps_subscriber_starts_with_the_put(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect("n0")
    client.create_stream("field", tolerated_failures=0)
    client.begin_run("field", 2)
    subscriptions = [
        node.connect().subscribe("field/*", complete_steps=True) for node in cluster.nodes
    ]
    client.put("field/0", os.urandom(5_000_000), step=1, run=1)
    cluster.wait_for_status(
        lambda status: all(node["ram_used_bytes"] >= 5_000_000 for node in status["nodes"])
    )
    assert [subscription.poll(0) for subscription in subscriptions] == [None] * 3

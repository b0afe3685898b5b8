"""Groups as queues: moves of queued versions, leases, redelivery, parking and `rostrum group`."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import rostrum
from harness import make_environment, spawn_process

GROUP = "label"
MEMBER_PROGRAM = Path(__file__).parent / "programs" / "group_member.py"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.connect().create_stream("task", until_consumed=[GROUP])
    return cluster


@pytest.fixture
def client(cluster):
    return cluster.connect()


@pytest.fixture
def start_member(cluster):
    processes = []

    def start(**options):
        process = spawn_process(
            [sys.executable, MEMBER_PROGRAM, json.dumps(options)],
            env=make_environment(cluster.space),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,  # communicate would miss a line that readline has buffered.
        )
        processes.append(process)
        assert read_task(process) is None
        return process

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def read_task(process):
    return json.loads(process.stdout.readline())


def subscribe(client, **options):
    return client.subscribe("task/*", group=GROUP, **options)


def describe_event(event):
    return event.name, event.version, event.delivery_count


def show_group(cluster):
    return json.loads(cluster.run_cli("group", "show", GROUP, "--json").stdout)


def list_problems(cluster, text):
    problems = map(str, cluster.get_status(check=False)["problems"])
    return [problem for problem in problems if text in problem]


def list_backlog(client):
    return client.list_unacknowledged("task/*", GROUP).ranges


def test_idle_member_takes_the_queued_tasks_of_a_hung_one(cluster, client, start_member):
    hung_member = start_member()
    client.put("task/hung", b"hang")
    assert read_task(hung_member) == ["task/hung", 1]
    names = {f"task/{index}" for index in range(80)}
    for name in names:
        client.put(name, b"")
    with subscribe(client) as subscription:
        for _ in range(80):
            event = subscription.poll(60)
            assert event.delivery_count == 1
            names.remove(event.name)
            event.ack()
        cluster.wait_until(lambda: list_problems(cluster, f"process {hung_member.pid}"))
        assert subscription.poll(0) is None
    assert list_backlog(client) == [("task/hung", range(1, 2))]


def test_idle_member_takes_the_events_that_a_stopped_one_has_buffered(client):
    for index in range(2000):
        client.put_async(f"task/{index}", b"")
    client.flush()
    with subscribe(client) as stopped, subscribe(client) as idle:
        events = [stopped.poll(60) for _ in range(300)]  # Its batches grow to 256 events.
        for _ in range(1700):
            events.append(idle.poll(60))
            events[-1].ack_async()
        assert stopped.poll(0.1) is None
    assert len({event.name for event in events}) == 2000
    assert {event.delivery_count for event in events} == {1}


def test_max_in_flight_counts_over_all_shards(cluster, client):
    for index in range(12):
        client.put(f"task/{index}", b"")
    with subscribe(client, max_in_flight=3) as subscription:
        events = [subscription.poll(60) for _ in range(3)]
        for _ in range(9):
            assert subscription.poll(0.05) is None
            cluster.connect().ack(events.pop(0).name, 1, GROUP)  # Any client's counts.
            events.append(subscription.poll(60))
        client.ack_many(events)
    assert list_backlog(client) == []


def test_nack_repeats_the_name_from_that_version_in_order(client):
    for _ in range(200):
        client.put_async("task/0", b"")
    client.close_stream("task")
    received = []
    with subscribe(client) as subscription:
        for event in subscription:  # Its batches grow, so the client has later versions buffered.
            received.append((event.version, event.delivery_count))
            is_rejected = event.version in (100, 200) and event.delivery_count < 3
            event.nack() if is_rejected else event.ack_async()
    assert received == [
        (version, count)
        for version in range(1, 201)
        for count in ((1, 2, 3) if version in (100, 200) else (1,))
    ]
    assert list_backlog(client) == []


def test_nack_passes_the_version_to_another_member_once(client):
    client.put("task/0", b"")
    with subscribe(client) as first:
        event = first.poll(60)
        with subscribe(client) as second:
            event.nack()
            event.nack()
            repeated_event = second.poll(60)
            assert describe_event(repeated_event) == ("task/0", 1, 2)
            repeated_event.ack()
            repeated_event.nack()
            assert first.poll(0.2) is None
            assert second.poll(0.2) is None


def test_nack_outlasts_the_members_node(start_cluster):
    cluster = start_cluster(5, rack_count=5)
    client = cluster.connect("n0")
    client.put("task/0", b"")
    with subscribe(client) as subscription:
        event = subscription.poll(60)
        cluster.get_node("n0").kill()
        event.nack()
        assert describe_event(subscription.poll(60))[:2] == ("task/0", 1)


def test_ack_timeout_repeats_the_task_of_a_hung_member(client, start_member):
    hung_member = start_member(max_in_flight=1, ack_timeout=0.5)
    start_time = time.monotonic()
    client.put("task/0", b"hang")
    assert read_task(hung_member) == ["task/0", 1]
    with subscribe(client) as subscription:
        assert describe_event(subscription.poll(60)) == ("task/0", 1, 2)
    assert time.monotonic() - start_time >= 0.5


def test_task_that_crashes_its_members_is_parked(cluster, client, start_member):
    client.put("task/bad", b"crash")
    client.put("task/bad", b"")
    for delivery_count in (1, 2, 3):
        member = start_member(max_in_flight=1, max_deliveries=3)
        assert read_task(member) == ["task/bad", delivery_count]
        assert member.wait(60) == -signal.SIGKILL
        cluster.wait_until(lambda: not show_group(cluster)["members"])
    cluster.wait_until(lambda: list_problems(cluster, "has parked version 1"))
    assert show_group(cluster)["parked"] == [
        {"name": "task/bad", "version": 1, "delivery_count": 3}
    ]

    for node in cluster.nodes:  # Every shard gets another leader.
        node.restart()
        cluster.wait_until(lambda: len(cluster.get_status(check=False)["problems"]) == 1)
    client.put("task/good", b"")
    client.close_stream("task")
    member = start_member()
    assert member.communicate(timeout=60)[0].splitlines() == [b'["task/good", 1]']
    assert list_backlog(client) == [("task/bad", range(1, 3))]

    assert "released 1 " in cluster.run_cli("group", "retry", GROUP).stdout
    with subscribe(client) as subscription:
        assert list(map(describe_event, subscription)) == [("task/bad", 1, 1), ("task/bad", 2, 1)]
    assert not list_problems(cluster, "parked")


@pytest.mark.parametrize("remedy", ["retry", "ack", "retire"])
def test_parked_name_continues_after_a_remedy(cluster, client, remedy):
    client.put("task/0", b"")
    client.put("task/0", b"")
    with subscribe(client, max_deliveries=1) as subscription:
        subscription.poll(60).nack()
        cluster.wait_until(lambda: list_problems(cluster, "parked"))
        assert subscription.poll(0.1) is None
        if remedy == "retry":
            cluster.run_cli("group", "retry", GROUP, "task/0")
        elif remedy == "ack":
            client.ack("task/0", 1, GROUP)
        else:
            client.retire("task/0", 1)
        event = subscription.poll(60)
        expected = {"retry": ("data", 1), "ack": ("data", 2), "retire": ("retired", 1)}[remedy]
        assert (event.kind, event.version) == expected
        cluster.wait_until(lambda: not list_problems(cluster, "parked"))


def test_recreated_stream_has_no_parked_version(cluster, client):
    client.put("task/0", b"")
    with subscribe(client, max_deliveries=1) as subscription:
        subscription.poll(60).nack()
    cluster.wait_until(lambda: list_problems(cluster, "parked"))
    client.delete_stream("task")
    client.put("task/0", b"")
    with subscribe(client) as subscription:
        assert describe_event(subscription.poll(60)) == ("task/0", 1, 1)


def test_lease_ends_for_a_frozen_process_and_not_for_one_that_holds_the_gil(
    cluster, client, start_member
):
    member = start_member()
    client.put("task/0", b"hold the GIL")
    assert read_task(member) == ["task/0", 1]
    with subscribe(client) as subscription:
        assert subscription.poll(3) is None
        member.send_signal(signal.SIGSTOP)
        assert describe_event(subscription.poll(60)) == ("task/0", 1, 2)

    def list_frozen_members():
        return [text for text in list_problems(cluster, "heartbeat") if f" {member.pid} " in text]

    [problem] = cluster.wait_until(list_frozen_members)
    assert "closed with 1 unacknowledged events" in problem
    member.send_signal(signal.SIGCONT)
    cluster.wait_until(lambda: not list_frozen_members())


@pytest.mark.parametrize("shared_memory", [True, False])
def test_member_gets_no_event_for_what_its_group_has_acknowledged(cluster, client, shared_memory):
    with subscribe(cluster.connect(shared_memory=shared_memory)) as subscription:
        for index in range(20):
            client.put(f"task/{index}", bytes(1000 if index % 2 else 1_000_000))
        cluster.wait_until(lambda: [m["queued"] for m in show_group(cluster)["members"]] == [20])
        backlog = client.list_unacknowledged("task/*", GROUP)
        client.ack_ranges(backlog.ranges, GROUP, backlog.epoch)
        cluster.wait_until(lambda: not list(client.list("task/*")))
        client.close_stream("task")
        assert list(subscription) == []


def test_show_describes_a_member_and_evict_frees_its_task(cluster, client, start_member):
    process = start_member()
    client.put("task/0", b"hang")
    assert read_task(process) == ["task/0", 1]
    cluster.wait_until(lambda: [m["unacknowledged"] for m in show_group(cluster)["members"]] == [1])
    [member] = show_group(cluster)["members"]
    assert (member["process_id"], member["names"], member["queued"]) == (process.pid, 1, 0)
    assert member["node"] in {node.name for node in cluster.nodes}
    assert min(member["oldest_age"], member["last_poll"]) > 0
    assert member["member"] in cluster.run_cli("group", "show", GROUP).stdout

    result = cluster.run_cli("group", "evict", GROUP, "unknown", check=False)
    assert result.returncode != 0
    assert '"unknown"' in result.stderr
    with subscribe(client) as subscription:
        cluster.run_cli("group", "evict", GROUP, member["member"])
        assert describe_event(subscription.poll(60)) == ("task/0", 1, 2)
        assert process.pid not in [other["process_id"] for other in show_group(cluster)["members"]]


def test_subscribe_command_has_the_queue_options(cluster, client):
    client.put("task/0", b"")
    command = ["subscribe", "task/*", "--group", GROUP, "--json", "--count", 2]
    options = ["--max-in-flight", 1, "--ack-timeout", "50ms", "--max-deliveries", 2]
    lines = cluster.run_cli(*command, *options, timeout=60).stdout.splitlines()
    assert [json.loads(line)["delivery_count"] for line in lines] == [1, 2]
    cluster.wait_until(lambda: show_group(cluster)["parked"], 60, "the parked version")

    result = cluster.run_cli(*command, "--max-in-flight", 0, check=False)
    assert result.returncode != 0
    assert "max_in_flight is 0" in result.stderr


@pytest.mark.parametrize("option", ["max_in_flight", "ack_timeout", "max_deliveries"])
def test_refuses_invalid_queue_options(shared_cluster, option):
    client = shared_cluster.connect()
    for value in (0, -1, "1"):
        with pytest.raises(rostrum.InvalidArgumentError, match=option):
            subscribe(client, **{option: value})
    with pytest.raises(rostrum.InvalidArgumentError, match="need a group"):
        client.subscribe("task/*", **{option: 1})


def test_nack_needs_a_group(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"")
    with pytest.raises(rostrum.InvalidArgumentError, match="group"):
        client.subscribe(f"{stream}/*").poll(60).nack()

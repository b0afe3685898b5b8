"""A nack takes effect after a pause of the member, its eviction, or its node's failure."""

import signal
import subprocess
import sys
import time

import pytest

from consumer_groups import GROUP, PATTERN, list_versions_of, show_group, start_queue_cluster
from events import drain_events
from harness import make_environment, spawn_process

MEMBER_PROGRAM = f"""
import sys
import rostrum

subscription = rostrum.connect().subscribe({PATTERN!r}, group={GROUP!r}, max_in_flight=4)
event = subscription.poll(30)
print("received", flush=True)
sys.stdin.readline()
assert subscription.poll(1) is None
event.nack()
print("repeated" if subscription.poll(10) else "not repeated", flush=True)
"""


def run_paused_member(start_cluster, pause_seconds):
    cluster = start_queue_cluster(start_cluster)
    cluster.connect().put("task/0", b"x")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    command = [sys.executable, "-c", MEMBER_PROGRAM]
    with spawn_process(command, env=make_environment(cluster.space), **pipes) as member:
        assert member.stdout.readline() == "received\n"
        if pause_seconds:
            member.send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            member.send_signal(signal.SIGCONT)
        return member.communicate("\n", timeout=60)[0].strip()


def test_nack_repeats_the_task_after_a_pause_of_the_member(start_cluster):
    assert run_paused_member(start_cluster, pause_seconds=4) == "repeated"


def list_unrepeated_tasks(start_cluster, fault):
    """Hold 24 tasks, poll once after `fault`, and nack all. Return those that do not come again."""
    cluster = start_queue_cluster(start_cluster)
    client = cluster.connect("n0")
    for index in range(24):
        client.put(f"task/{index}", b"x")
    with client.subscribe(PATTERN, group=GROUP) as subscription:
        events = [subscription.poll(30) for _ in range(24)]
        if fault == "node_failure":
            cluster.get_node("n0").kill()
        elif fault == "eviction":
            cluster.run_cli("group", "evict", GROUP, show_group(cluster)["members"][0]["member"])
        assert subscription.poll(0.02 if fault == "node_failure" else 1) is None
        for event in events:
            event.nack()
        repeated_events = drain_events(subscription, idle_timeout=10)
    return sorted(set(list_versions_of(events)) - set(list_versions_of(repeated_events)))


@pytest.mark.parametrize("fault", ["node_failure", "eviction"])
def test_nack_repeats_every_task_after_a_fault(start_cluster, fault):
    assert list_unrepeated_tasks(start_cluster, fault) == []


def poll_after_return_of_task(start_cluster, pauses_node):
    """Use the options of task-queues.md, and do not poll between the delivery and the nack."""
    cluster = start_queue_cluster(start_cluster, 4, rack_count=4)
    options = {"group": GROUP, "max_in_flight": 1, "ack_timeout": 600, "max_deliveries": 5}
    client = cluster.connect("n0")
    client.put("task/0", b"x")
    with client.subscribe(PATTERN, **options) as subscription:
        event = subscription.poll(30)
        with cluster.connect("n1").subscribe(PATTERN, **options) as other_member:
            if pauses_node:
                cluster.get_node("n0").freeze()
                assert other_member.poll(30).name == "task/0"
                cluster.get_node("n0").resume()
            time.sleep(2)
        time.sleep(2)
        event.nack()
        return subscription.poll(10)


def test_nack_repeats_a_task_that_another_member_has_left(start_cluster):
    assert poll_after_return_of_task(start_cluster, pauses_node=True) is not None

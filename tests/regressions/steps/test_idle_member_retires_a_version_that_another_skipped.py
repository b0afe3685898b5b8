"""A member's poll does not retire a returned version that another member's `ack` skips as lost."""

import threading
import time

import numpy as np
import pytest

import rostrum
from consumer_groups import GROUP, begin_field_run, list_live_versions
from harness import capture_error

STEP_COUNT = 200
RANK_COUNT = 6


def count_retired_unread_versions(start_cluster, has_idle_member):
    cluster = start_cluster(3, shards=4)
    client = cluster.connect("n0")
    run = begin_field_run(client, RANK_COUNT, tolerated_failures=0, durability="disk")
    producers = [cluster.connect("n2"), *[client] * (RANK_COUNT - 1)]
    unread_keys = set()
    for step in range(STEP_COUNT):
        for rank, producer in enumerate(producers):
            info = producer.put(f"field/{rank}", np.zeros(1), step=step, run=run)
            if cluster.get_holders(info) == [cluster.get_node("n2")]:
                unread_keys.add((info.name, step))
    assert 0 < len(unread_keys) < STEP_COUNT * RANK_COUNT
    cluster.get_node("n2").kill()
    name, step_number = min(unread_keys)
    cluster.wait_until(lambda: "Lost" in str(capture_error(client.get, name, step=step_number)))
    is_done = threading.Event()

    def poll_steps():
        with cluster.connect("n1").subscribe_steps("field", GROUP) as idle_member:
            while not is_done.is_set():
                idle_member.poll(0)  # After a change of leader, it can receive a held step.

    with client.subscribe_steps("field", GROUP) as member:
        steps = [member.poll(30) for _ in range(STEP_COUNT)]
        for name, step_number in unread_keys:
            with pytest.raises(rostrum.LostError):
                steps[step_number].get(name)
        cluster.get_node("n2").start()
        cluster.wait_until(lambda: all(info.replicas for info in client.list_versions("field/*")))
        thread = threading.Thread(target=poll_steps if has_idle_member else is_done.wait)
        thread.start()
        time.sleep(1)
        for step in steps:
            step.ack()
            time.sleep(0.01)
        is_done.set()
        thread.join()
    return len(unread_keys - set(list_live_versions(client)))


def test_skipped_versions_stay_beside_an_idle_member(start_cluster):
    assert count_retired_unread_versions(start_cluster, has_idle_member=True) == 0

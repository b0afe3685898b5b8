"""Deletions of other streams end no step subscription. A forgotten one of its own is an error."""

import uuid

import numpy as np
import pytest

from harness import capture_error

pytestmark = pytest.mark.tmpfs

STEP_COUNT = 5


def delete_other_streams(client, deletion_count):
    for _ in range(deletion_count):
        stream = f"task_{uuid.uuid4().hex}"
        client.put(f"{stream}/result", b"result")
        client.delete_stream(stream)


def consume_beside_deletions(cluster, deletion_count):
    client = cluster.connect()
    run = client.begin_run("field", 1).id
    for number in range(STEP_COUNT):
        client.put("field/0", np.array([number]), step=number, run=run)
    with client.subscribe_steps("field") as subscription:
        numbers = [subscription.poll().step]
        delete_other_streams(client, deletion_count)
        while len(numbers) < STEP_COUNT and (step := subscription.poll(10)):
            numbers.append(step.step)
        return numbers, subscription.ended


def test_subscription_outlasts_deletions_of_other_streams(start_cluster):
    numbers, has_ended = consume_beside_deletions(start_cluster(3), 1100)
    assert (numbers, has_ended) == (list(range(STEP_COUNT)), False)


def test_collective_ack_outlasts_deletions_of_other_streams(start_cluster):
    client = start_cluster(3).connect()
    run = client.begin_run("field", 1).id
    with client.subscribe_steps("field", "analysis", reader=(0, 1)) as subscription:
        for number in range(12):
            client.put("field/0", np.array([number]), step=number, run=run)
            assert capture_error(subscription.poll().ack) is None
            delete_other_streams(client, 100)


def test_forgotten_deletion_of_its_stream_is_an_error(start_cluster):
    client = start_cluster(3).connect()
    client.put("field/0", np.zeros(1), step=1)
    with client.subscribe_steps("field", name_count=1) as subscription:
        assert subscription.poll().step == 1
        client.delete_stream("field")
        client.put("field/0", np.zeros(1), step=2)
        delete_other_streams(client, 1100)
        assert "NotFound" in str(capture_error(subscription.poll))

"""A step subscription ends normally although its stream is neither closed nor deleted.

Trigger: no fault. The stream has a run but no `create_stream`, and over 1,024 other streams are
deleted between two polls, while the reader computes. A collective reader's `ack` even raises
NotFoundError if they are deleted at any time during its subscription.

Cause: GetProgress (src/directory/steps/step_reader.cc) reports ClusterMap::GetDeletionEpochBound,
which for an undeclared stream is the epoch of the latest forgotten deletion of any stream.
StepPoll::ApplyProgress (src/node/steps/step_poll.cc) and StepHandlers::ReportReader take that bound
for a deletion. `subscribe` and `get` instead use a name that has existed since the epoch as proof
that there was none.
"""

import uuid

import numpy as np
import pytest

from harness import capture_error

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


@pytest.mark.xfail(strict=False)
def test_subscription_outlasts_deletions_of_other_streams(start_cluster):
    numbers, has_ended = consume_beside_deletions(start_cluster(3), 1100)
    assert (numbers, has_ended) == (list(range(STEP_COUNT)), False)


@pytest.mark.xfail(strict=False)
def test_collective_ack_outlasts_deletions_of_other_streams(start_cluster):
    client = start_cluster(3).connect()
    run = client.begin_run("field", 1).id
    with client.subscribe_steps("field", "analysis", reader=(0, 1)) as subscription:
        for number in range(12):
            client.put("field/0", np.array([number]), step=number, run=run)
            assert capture_error(subscription.poll().ack) is None
            delete_other_streams(client, 100)

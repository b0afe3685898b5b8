"""The versions of a step that never completes stay for good after a group has ended normally.

Trigger: no fault. A closed stream's last step is incomplete, and each of two members still holds a
step when it polls for the last time.

Cause: StepPoll::VisitPage (src/node/steps/step_poll.cc) leaves every step above a candidate to the
next poll. The candidate is the other member's step, so StepPoll::Run ends the subscription, and
there is no next poll.
"""

import numpy as np
import pytest

from harness import wait_until


def list_remaining_steps(client, stream, polls_before_ack):
    client.create_stream(stream, until_consumed=["analysis"])
    run = client.begin_run(stream, 2).id
    for rank, number in [(0, 1), (1, 1), (0, 2), (1, 2), (0, 3)]:
        client.put(f"{stream}/{rank}", np.array([number]), step=number, run=run)
    client.close_stream(stream)
    wait_until(lambda: client.list_unacknowledged(f"{stream}/*", "analysis").incomplete_ranges)
    members = [client.subscribe_steps(stream, "analysis") for _ in range(2)]
    steps = [member.poll() for member in members]
    if polls_before_ack:
        assert [member.poll(2) for member in members] == [None, None]
    for step in steps:
        step.ack()
    assert [list(member) for member in members] == [[], []]
    return [info.step for info in client.list_versions(f"{stream}/*")]


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.connect()


@pytest.mark.xfail(strict=False)
def test_group_acknowledges_the_incomplete_step(client, stream):
    assert list_remaining_steps(client, stream, polls_before_ack=True) == []

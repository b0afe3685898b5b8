"""`retired_count` reports steps as skipped although the group has received and consumed them.

Trigger: no fault. The group is not in `until_consumed`. Another member, or an earlier subscription
of the same reader, has acknowledged each step before it retired.

Cause: StepPoll::VisitPage (src/node/steps/step_poll.cc) counts each kRetired step above its cursor.
AddRetiredSteps (src/directory/steps/step_reader.cc) lists a step without live versions with no
information on the group's acknowledgements.
"""

import numpy as np
import pytest

from harness import wait_until

STEP_COUNT = 10


def count_skipped_steps(client, stream, reader, uses_second_subscription):
    client.create_stream(stream, keep_steps=2)
    run = client.begin_run(stream, 1).id
    subscription = client.subscribe_steps(stream, "analysis", reader=reader)
    for number in range(STEP_COUNT):
        client.put(f"{stream}/0", np.array([number]), step=number, run=run)
        step = subscription.poll()
        assert step.read().tolist() == [number]
        step.ack()
    wait_until(lambda: len(list(client.list_versions(f"{stream}/*"))) == 2)
    client.close_stream(stream)
    if uses_second_subscription:
        subscription = client.subscribe_steps(stream, "analysis", reader=reader)
    assert list(subscription) == []
    return subscription.retired_count


@pytest.mark.xfail(strict=False)
@pytest.mark.parametrize("reader", [None, (0, 1)], ids=["shared", "collective"])
def test_consumed_steps_are_not_counted_as_skipped(shared_cluster, stream, reader):
    client = shared_cluster.connect()
    assert count_skipped_steps(client, stream, reader, uses_second_subscription=True) == 0

"""`retired_count` omits the steps that the group consumed before they retired."""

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


@pytest.mark.parametrize("reader", [None, (0, 1)], ids=["shared", "collective"])
def test_consumed_steps_are_not_counted_as_skipped(shared_cluster, stream, reader):
    client = shared_cluster.connect()
    assert count_skipped_steps(client, stream, reader, uses_second_subscription=True) == 0

"""A step subscription passes some steps that it neither delivers nor reports as skipped.

StepPoll::VisitPage (src/node/steps/step_poll.cc) reports only the steps that the shards list with a
final status. Without a run, a step that lacks a name stays pending. A step without a live version
is known only from the run's record, which has the last 1,024 complete steps.
"""

import pytest

from harness import wait_until
from run_steps import put_step

pytestmark = pytest.mark.tmpfs


def count_steps(subscription):
    """Return the number of steps of a closed stream that are delivered or reported."""
    delivered_count = sum(1 for _ in subscription)
    return delivered_count + subscription.retired_count + subscription.incomplete_count


@pytest.mark.xfail(reason="the step stays pending", raises=AssertionError, strict=True)
def test_incomplete_step_without_a_run_is_reported(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream)
    put_step(client, 1, stream=stream)
    put_step(client, 2, stream=stream, ranks=[0])
    put_step(client, 3, stream=stream)
    client.close_stream(stream)
    with client.subscribe_steps(stream, name_count=2) as subscription:
        assert count_steps(subscription) == 3


@pytest.mark.xfail(reason="the run has forgotten the steps", raises=AssertionError, strict=True)
def test_steps_that_retired_long_ago_are_reported(shared_cluster, stream):
    step_count = 1100
    client = shared_cluster.connect()
    client.create_stream(stream, keep_steps=2)
    run = client.begin_run(stream, name_count=1)
    put_step(client, 0, stream=stream, ranks=[0], run=run.id)
    with client.subscribe_steps(stream) as subscription:
        subscription.poll(60)
        for step in range(1, step_count + 1):
            client.put_async(f"{stream}/0", b"state", step=step, run=run.id)
        client.flush()
        wait_until(lambda: len(list(client.list_versions(f"{stream}/*"))) == 2)
        client.close_stream(stream)
        assert count_steps(subscription) == step_count

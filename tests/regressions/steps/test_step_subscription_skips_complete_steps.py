"""Without a run, `subscribe_steps` delivers the steps that a slow rank completes during a poll."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

STEP_COUNT = 100
TRIAL_COUNT = 15


def put_steps(client, name, run):
    for step in range(STEP_COUNT):
        client.put_async(name, np.array([step]), step=step, run=run)
    client.flush()


def consume_steps(subscription):
    numbers = []
    for step in subscription:
        assert step.read().tolist() == [step.step, step.step]
        numbers.append(step.step)
        step.ack()
    return numbers


def check_every_step_arrives(cluster, options, has_run, trial_count):
    reader, writer = cluster.connect("n0"), cluster.connect("n1")
    for trial in range(trial_count):
        stream = f"field{trial}"
        writer.create_stream(stream, until_consumed=["analysis"])
        run = writer.begin_run(stream, 2).id if has_run else None
        put_steps(writer, f"{stream}/0", run)
        with (
            reader.subscribe_steps(stream, name_count=2, **options) as subscription,
            ThreadPoolExecutor(1) as pool,
        ):
            future = pool.submit(consume_steps, subscription)
            time.sleep(0.01)
            put_steps(writer, f"{stream}/1", run)
            writer.close_stream(stream)
            numbers = future.result()
            skipped_steps = sorted(set(range(STEP_COUNT)) - set(numbers))
            assert not skipped_steps, (
                f"trial {trial}: the subscription ended without the complete steps "
                f"{skipped_steps}; retired_count is {subscription.retired_count}, and get_step "
                f"reads {reader.get_step(stream, skipped_steps[0], name_count=2).read()}"
            )
        writer.delete_stream(stream)


SUBSCRIPTIONS = pytest.mark.parametrize(
    "options", [{}, {"group": "analysis", "reader": (0, 1)}], ids=["no_group", "collective"]
)


@SUBSCRIPTIONS
def test_every_complete_step_arrives(start_cluster, options):
    check_every_step_arrives(start_cluster(3), options, has_run=False, trial_count=TRIAL_COUNT)

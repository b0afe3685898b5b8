"""`subscribe_steps` never delivers a step that takes over 2.8 s to list, and reports no error.

Trigger: no fault. A step has 300,000 names in one shard. With `poll(0.1)` the listing has only
0.9 s, and the same step is never delivered with the default four shards either.

Cause: StepPoll (src/node/steps/step_poll.cc) ends at its wait time, at most 2 s, plus 0.8 s,
whatever the call's timeout. It takes that for "no step yet" and discards the pages that it has
read, and the client starts again. The listing is also quadratic: for each page of 256 KiB,
ReadSteps (src/directory/steps/step_reader.cc) copies and summarizes all versions of the step.
"""

import pytest

from large_spaces import put_names

pytestmark = pytest.mark.tmpfs


def check_step_is_delivered(start_cluster, name_count):
    cluster = start_cluster(3, ram="256MB", shards=1)
    client = cluster.connect()
    client.create_stream("features", until_consumed=["training"])
    run = client.begin_run("features", name_count)
    put_names(cluster, lambda index: f"features/{index}", name_count, step=1, run=run.id)
    assert client.get_step("features", 1, wait=True).step == 1

    with client.subscribe_steps("features", group="training") as steps:
        step = steps.poll(timeout=40)
    assert step is not None, "the complete step was not delivered within 40 s"


@pytest.mark.xfail(strict=False)
def test_large_step_is_delivered(start_cluster):
    check_step_is_delivered(start_cluster, name_count=300_000)

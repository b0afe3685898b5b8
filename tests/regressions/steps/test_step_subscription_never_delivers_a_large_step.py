"""`subscribe_steps` delivers a step that takes longer to list than a poll waits."""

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


@pytest.mark.large
def test_large_step_is_delivered(start_cluster):
    check_step_is_delivered(start_cluster, name_count=300_000)

"""A group must not acknowledge an unread step because the run's name_count was too low."""

import pytest

import rostrum


def put_step(client, stream, run, step, ranks):
    for rank in ranks:
        client.put(f"{stream}/{rank}", {"x": rank}, step, run=run.id)


def put_steps_with_excess_name(cluster, stream, whole_step):
    """Two names put the steps 1 to 3, and a third one puts only `whole_step`."""
    client = cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    run = client.begin_run(stream, name_count=2)
    for step in (1, 2, 3):
        put_step(client, stream, run, step, [0, 1])
    cluster.wait_until(lambda: client.get_step(stream, wait=True).step == 3)
    with client.subscribe(f"{stream}/0", complete_steps=True) as subscription:
        assert [subscription.poll(60).step for _ in range(3)] == [1, 2, 3]
    put_step(client, stream, run, whole_step, [2])
    cluster.wait_for_status(lambda status: stream in str(status["problems"]))
    return client, run


@pytest.mark.parametrize("reader", [None, (0, 1)])
def test_subscription_waits_for_a_lagging_excess_name(start_cluster, reader):
    client, run = put_steps_with_excess_name(start_cluster(3), "field", whole_step=1)
    with client.subscribe_steps("field", "analysis", reader=reader) as steps:
        steps.poll(60).ack()
        assert steps.poll(0.5) is None
        with pytest.raises(rostrum.NotFoundError, match="2 names have it"):
            client.get_step("field", 2)
        for number in (2, 3):
            put_step(client, "field", run, number, [2])
            step = steps.poll(60)
            assert (step.step, step.read("x").tolist()) == (number, [0, 1, 2])


@pytest.mark.parametrize("has_new_run", [False, True])
def test_skipped_step_stays_retained(start_cluster, has_new_run):
    client, _ = put_steps_with_excess_name(start_cluster(3), "field", whole_step=3)
    if has_new_run:
        assert client.begin_run("field", name_count=3).step == 3
    else:
        client.close_stream("field")
    with client.subscribe_steps("field", "analysis") as steps:
        step = steps.poll(60)
        assert step.step == 3
        step.ack()
    assert [info.step for info in client.list_versions("field/*")] == [1, 2, 1, 2]

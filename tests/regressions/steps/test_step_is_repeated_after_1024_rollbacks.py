"""The merging of old rollbacks does not change the identity of a step below them."""

import pytest

from consumer_groups import GROUP, begin_field_run, list_live_versions, put_steps

pytestmark = pytest.mark.tmpfs


def check_held_step_is_consumed(start_cluster, rollback_count):
    client = start_cluster(3).connect()
    put_steps(client, begin_field_run(client, 1), [0], 1)
    client.retire_after_step("field/*", 0)
    run = client.begin_run("field", 1).id
    put_steps(client, run, [1], 1)
    with client.subscribe_steps("field", GROUP, reader=(0, 1)) as subscription:
        held_steps = [subscription.poll(30), subscription.poll(30)]
        assert [step.step for step in held_steps] == [0, 1]
        for step in range(2, 2 + rollback_count):
            put_steps(client, run, [step], 1)
            client.retire_after_step("field/*", step)
        for step in held_steps:
            step.ack()
        assert (list_live_versions(client)[0], subscription.poll(30).step) == (("field/0", 2), 2)


def test_held_step_is_consumed_after_1200_rollbacks(start_cluster):
    check_held_step_is_consumed(start_cluster, 1200)

"""A member that has dropped a rolled-back step stays while it could inherit another step."""

import pytest

import rostrum
from consumer_groups import GROUP, begin_field_run, put_steps


def list_inherited_steps(start_cluster, acknowledges_obsolete_step):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_steps(client, begin_field_run(client, 1), [0, 1], 1)
    with client.subscribe_steps("field", GROUP) as member:
        with cluster.connect().subscribe_steps("field", GROUP) as failing_member:
            assert failing_member.poll(30).step == 0
            obsolete_step = member.poll(30)
            client.retire_after_step("field/*", 0)
            put_steps(client, client.begin_run("field", 1).id, [1], 1)
            client.close_stream("field")
            with pytest.raises(rostrum.RetiredError):
                obsolete_step.get("field/0")
            if acknowledges_obsolete_step:
                obsolete_step.ack()
            member.poll(30).ack()
            assert member.poll(2) is None
        step = member.poll(10)
        return [] if step is None else [step.step]


def test_member_inherits_a_step_after_a_rollback(start_cluster):
    assert list_inherited_steps(start_cluster, acknowledges_obsolete_step=False) == [0]

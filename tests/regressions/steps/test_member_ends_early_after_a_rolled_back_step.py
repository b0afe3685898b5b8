"""A member that has dropped a rolled-back step ends while it could still inherit another step.

Trigger: a producer's restart rolls back the step that a member holds. Its read raises RetiredError,
so the member does not acknowledge it. Once the stream is closed, that member ends, although another
still holds a step. If the other fails, the step is never processed.

Cause: StepGroupMember (src/client/steps/step_group_member.cc) erases a key from `held_steps_` only
in AckStep, and StepPoll::Run (src/node/steps/step_poll.cc) waits only if `held_steps` is empty.
"""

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


@pytest.mark.xfail(strict=False)
def test_member_inherits_a_step_after_a_rollback(start_cluster):
    assert list_inherited_steps(start_cluster, acknowledges_obsolete_step=False) == [0]

"""After one `retire`, a group retires the step's other versions unread, and reports nothing.

Trigger: one version of a complete step in `until_consumed` is retired by hand, as `retire --lost`
does after a loss. The group skips that step, retires its three other versions, and ends with
`retired_count` 0.

Cause: StepPoll::VisitPage (src/node/steps/step_poll.cc) calls DiscardStep for a partly retired
step, and counts it only if the stream lacks `retains_until_consumed`.
"""

import pytest

from consumer_groups import GROUP, begin_field_run, list_live_versions, put_steps

STEP_COUNT = 5
RANK_COUNT = 4
RETIRED_STEP = 2


def consume_stream(client, run, retires_version):
    """Return the received steps and `retired_count`."""
    put_steps(client, run, range(STEP_COUNT), RANK_COUNT)
    client.close_stream("field")
    if retires_version:
        client.retire("field/0", client.stat("field/0", step=RETIRED_STEP).version)
    received_steps = []
    with client.subscribe_steps("field", GROUP) as subscription:
        for step in subscription:
            received_steps.append(step.step)
            step.ack()
        return received_steps, subscription.retired_count


@pytest.mark.xfail(strict=False)
def test_skipped_step_is_counted_or_stays_retained(start_cluster):
    client = start_cluster(3).connect()
    received_steps, retired_count = consume_stream(
        client, begin_field_run(client, RANK_COUNT), True
    )
    assert received_steps == [0, 1, 3, 4]
    live_count = len(list_live_versions(client))
    assert retired_count == 1 or live_count == RANK_COUNT - 1, (
        f"step {RETIRED_STEP} was skipped with retired_count {retired_count}, and {live_count} of "
        f"its {RANK_COUNT - 1} unread versions remain"
    )

"""A group reports a step with a retired version, and leaves its other versions retained."""

import pytest

from consumer_groups import GROUP, begin_field_run, list_live_versions, put_steps

STEP_COUNT = 5
RANK_COUNT = 4
RETIRED_STEP = 2


@pytest.mark.parametrize("reader", [None, (0, 1)], ids=["shared", "collective"])
@pytest.mark.parametrize("retired_rank_count", [1, RANK_COUNT])
def test_skipped_step_is_reported_and_stays_retained(start_cluster, reader, retired_rank_count):
    client = start_cluster(3).connect()
    put_steps(client, begin_field_run(client, RANK_COUNT), range(STEP_COUNT), RANK_COUNT)
    client.close_stream("field")
    for rank in range(retired_rank_count):
        client.retire(f"field/{rank}", client.stat(f"field/{rank}", step=RETIRED_STEP).version)
    received_steps = []
    with client.subscribe_steps("field", GROUP, reader=reader) as subscription:
        for step in subscription:
            received_steps.append(step.step)
            step.ack()
    assert received_steps == [0, 1, 3, 4]
    assert subscription.skipped_steps == [(RETIRED_STEP, "retired")]
    assert subscription.retired_count == 1
    assert list_live_versions(client) == [
        (f"field/{rank}", RETIRED_STEP) for rank in range(retired_rank_count, RANK_COUNT)
    ]

"""A step subscription reports every complete step that has retired before its delivery."""

import pytest


@pytest.mark.tmpfs
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="shards keep the last 1,024 steps")
def test_every_retired_step_is_counted(start_cluster):
    step_count = 1100
    client = start_cluster(3).connect()
    client.create_stream("field", keep_last=1)
    run = client.begin_run("field", 1).id
    for step in range(step_count):
        client.put_async("field/0", b"", step=step, run=run)
    client.flush()
    client.close_stream("field")
    with client.subscribe("field/0", complete_steps=True) as events:
        assert "data" in [event.kind for event in events]  # So the run has decided every step.
    with client.subscribe_steps("field") as subscription:
        assert len(list(subscription)) + subscription.retired_count == step_count

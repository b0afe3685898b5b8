"""With `complete_steps`, a step of run 0 that one name omitted arrives as "incomplete"."""

import pytest

pytestmark = pytest.mark.tmpfs


def test_step_between_old_retired_steps_is_incomplete(start_cluster):
    client = start_cluster(3).connect()
    client.put("field/0", b"state", step=2)
    for index in range(1, 301):
        client.retire("field/1", client.put("field/1", b"state", step=index**2).version)
    for name in ("field/0", "field/1"):
        client.put(name, b"state", step=100_000)
    client.begin_run("field", name_count=2)
    with client.subscribe("field/0", complete_steps=True) as subscription:
        assert subscription.poll(60).kind == "incomplete"

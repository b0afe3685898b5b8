"""A subscription has no gaps, so it reports the versions that a deletion has removed."""

import pytest


@pytest.mark.xfail(reason="a deletion frees the names from which events derive", strict=False)
def test_undelivered_versions_are_reported(start_cluster):
    client = start_cluster(3).connect()
    run = client.begin_run("field", name_count=2)
    # The step stays pending, so its version is not delivered before the deletion.
    with client.subscribe("field/*", complete_steps=True) as subscription:
        client.put("field/0", b"state", step=1, run=run.id)
        client.delete_stream("field")
        assert [event.name for event in subscription] == ["field/0"]

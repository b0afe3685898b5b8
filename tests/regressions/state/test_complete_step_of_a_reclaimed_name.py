"""The retired version of a reclaimed name still completes its step of run 0."""

import pytest

from run_steps import put_step

pytestmark = pytest.mark.tmpfs


def test_step_stays_complete_after_a_name_is_reclaimed(start_cluster):
    # With this budget, the shard keeps about 330 idle names instead of 16,384.
    client = start_cluster(3, shards=1, shard_memory="4MB").connect()
    client.create_stream("field", until_consumed=["analysis"])
    put_step(client, 10, ranks=(0, 1))
    put_step(client, 20, ranks=(1, 2))  # Rank 2 has replaced rank 0.
    client.ack("field/0", 1, group="analysis")
    for index in range(800):
        client.retire(f"task/{index}", client.put(f"task/{index}", b"").version)

    assert client.begin_run("field", name_count=2).step == 20
    subscription = client.subscribe("field/1", group="analysis", complete_steps=True)
    events = [subscription.poll(60) for _ in range(2)]
    assert [(event.kind, event.step) for event in events] == [("data", 10), ("data", 20)]

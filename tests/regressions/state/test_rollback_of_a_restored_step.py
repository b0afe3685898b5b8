"""A version that was consumed before an import does not complete its step after a rollback."""

import pytest

pytestmark = pytest.mark.tmpfs

STREAMS = [f"field{index}" for index in range(6)]  # Some names are not on their home shard.


@pytest.mark.parametrize("rolled_back_rank", ["*", "0", "1"])
def test_rolled_back_version_does_not_complete_a_step(start_cluster, tmp_path, rolled_back_rank):
    source = start_cluster(1, shards=4, tolerated_failures=0)
    client = source.connect()
    for stream in STREAMS:
        client.create_stream(stream, until_consumed=["analysis"])
        run = client.begin_run(stream, name_count=3)
        for rank in range(3):
            client.put(f"{stream}/{rank}", b"state", step=1, run=run.id)
        for rank in range(2):
            client.put(f"{stream}/{rank}", b"abandoned", step=2, run=run.id)
            client.ack(f"{stream}/{rank}", 2, "analysis")  # It retires while step 2 is pending.
        source.run_cli("export", stream, tmp_path / stream)

    target = start_cluster(1, shards=3, tolerated_failures=0)
    client = target.connect()
    for stream in STREAMS:
        target.run_cli("import", tmp_path / stream)
        client.retire_after_step(f"{stream}/{rolled_back_rank}", 1)
        client.put(f"{stream}/2", b"state", step=2, run=1)
        client.close_stream(stream)
        with client.subscribe(f"{stream}/2", complete_steps=True) as subscription:
            assert [event.kind for event in subscription] == ["data", "incomplete"]

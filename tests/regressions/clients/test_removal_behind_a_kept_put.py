"""A rollback ends the wait of a put that it removes, although a put that it keeps precedes it."""

import time

import pytest

import rostrum


@pytest.mark.xfail(reason="a shard decides a client's puts to a name in order", strict=True)
def test_rollback_in_a_full_shard(start_cluster):
    client = start_cluster(3, shards=1, shard_memory="1MiB").connect()
    client.create_stream("field")
    attributes = {"padding": "x" * 20_000}
    with pytest.raises(rostrum.BackpressureError):
        for step in range(10, 1000):
            client.put("field/fast", b"x", step=step, attrs=attributes, timeout=1)
    for step in (5, 6):
        client.put_async("field/slow", b"x", step=step, attrs=attributes)
    time.sleep(0.5)
    client.retire_after_step("field/*", 5, timeout=5)

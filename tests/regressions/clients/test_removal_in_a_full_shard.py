"""A removal ends the wait of the client's asynchronous put for a full shard."""

import itertools
import time

import pytest

import rostrum
from backpressure import put_unless_full

pytestmark = pytest.mark.tmpfs

REMOVALS = {
    "delete_stream": lambda client: client.delete_stream("field", timeout=30),
    "retire_after_step": lambda client: client.retire_after_step("field/*", 0, timeout=30),
}


def remove_from_full_stream(cluster, removal):
    client = cluster.connect()
    client.create_stream("field")
    with pytest.raises(rostrum.BackpressureError):
        for step in itertools.count():
            put_unless_full(client, "field/0", b"x", step=step, timeout=1)
    client.put_async("field/0", b"x", step=step, timeout=None)
    time.sleep(0.5)
    REMOVALS[removal](client)


@pytest.mark.parametrize("removal", REMOVALS)
def test_removal_in_full_shard(start_cluster, removal):
    remove_from_full_stream(start_cluster(3, shard_memory="64KiB"), removal)

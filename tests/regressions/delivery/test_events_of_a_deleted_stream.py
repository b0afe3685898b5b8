"""A subscription reports the versions that a deletion has removed before their delivery."""

import pytest

VERSION_COUNT = 5000  # More than a node queues.


@pytest.mark.xfail(reason="a deletion removes the records from which events derive", strict=False)
def test_every_version_has_an_event(shared_cluster, stream):
    client = shared_cluster.connect()
    subscription = client.subscribe(f"{stream}/0")
    for _ in range(VERSION_COUNT):
        client.put_async(f"{stream}/0", b"")
    client.flush()
    client.delete_stream(stream)
    assert max((event.last_version for event in subscription), default=0) == VERSION_COUNT

"""A quota applies to every commit that follows the call that set it."""

import contextlib

import rostrum

MAX_BYTES = 1000
OBJECT_BYTES = 2000


def count_live_bytes(client, stream):
    return sum(info.size for info in client.list(f"{stream}/*"))


def test_quota_applies_to_earlier_allocation(start_cluster):
    client = start_cluster(3, rack_count=3).connect()
    client.create_stream("limited")
    max_bytes = 1_500_000
    writers = []
    for index in range(4):
        with contextlib.suppress(rostrum.BackpressureError):
            writers.append(client.allocate(f"limited/{index}", 1_000_000, "uint8", timeout=1))
    client.update_stream("limited", max_bytes=max_bytes)
    for writer in writers:
        with contextlib.suppress(rostrum.Error):
            writer.commit()

    assert count_live_bytes(client, "limited") <= max_bytes

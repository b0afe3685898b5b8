"""A loop of `put_async` to names without a slash fails by the 100,000 in a healthy, empty space.

Trigger: no fault. `for index in range(N): client.put_async(f"sample-{index}", data)`. The same
holds for "structure-17/energy". With the default timeout, 218,670 of 600,000 puts failed; the
shorter one here only shortens the test.

Cause: AsyncPutQueue::AcquireSlot (src/client/put/async_put_queue.cc) exempts the first 16 puts of
each stream from the limit, without a bound on the number of streams, and every such name is a
stream. The loop therefore never waits, and the puts use up their timeouts in the queue.
"""

import collections

import pytest

import rostrum

PUT_COUNT = 400_000
TIMEOUT = 8


def check_all_puts_succeed(start_cluster, name_format):
    client = start_cluster(3, ram="256MB", disk="1GB").connect()
    futures = [
        client.put_async(name_format.format(index), b"x" * 100, timeout=TIMEOUT)
        for index in range(PUT_COUNT)
    ]
    error_counts = collections.Counter()
    for future in futures:
        try:
            future.result()
        except rostrum.Error as error:
            error_counts[type(error).__name__] += 1
    assert not error_counts, f"puts failed without a fault: {error_counts}"


@pytest.mark.xfail(strict=False)
def test_async_puts_of_flat_names_succeed(start_cluster):
    check_all_puts_succeed(start_cluster, "sample-{}")

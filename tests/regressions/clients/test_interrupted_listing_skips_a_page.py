"""`list_versions` silently omits a page of versions when it continues after an interrupt.

Trigger: a signal handler raises during the iteration, as for Ctrl-C in a notebook or a SIGALRM
timeout, and the program continues with the same iterator. Each interrupt can omit about 2,000
versions. `Subscription.poll` is guarded against the same interrupt.

Cause: `GetNextPage` (python/native/batches.cc) takes the page from the iterator, and then calls
Python functions to decode each version's `attrs`. The handler runs there, and the page is dropped.
`VersionListing.__next__` (python/rostrum/_version_listing.py) has the same gap before its `extend`.
"""

import signal

import pytest

VERSION_COUNT = 20000


class TimerExpiredError(Exception):
    pass


def count_listed_versions(start_cluster, timer_interval):
    """Return the number of listed versions, and of the interrupts within the iterator."""
    client = start_cluster(3).connect()
    for index in range(VERSION_COUNT):
        client.put_async(f"label/{index}", b"", attrs={"index": index})
    client.flush()
    is_armed = False

    def raise_timer_error(_signal_number, _frame):
        nonlocal is_armed
        if is_armed:
            is_armed = False
            raise TimerExpiredError

    listing, infos, interrupt_count = client.list_versions("label/*"), [], 0
    previous_handler = signal.signal(signal.SIGALRM, raise_timer_error)
    signal.setitimer(signal.ITIMER_REAL, timer_interval, timer_interval)
    try:
        while True:
            try:
                is_armed = interrupt_count < 20
                infos.extend(listing)
                is_armed = False
                return len(infos), interrupt_count
            except TimerExpiredError:
                interrupt_count += 1
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


@pytest.mark.xfail(strict=False)
def test_listing_continues_at_the_same_version_after_an_interrupt(start_cluster):
    version_count, interrupt_count = count_listed_versions(start_cluster, timer_interval=0.01)
    assert interrupt_count > 0
    # An interrupt just after `popleft` may still drop the one version that is being returned.
    assert version_count >= VERSION_COUNT - interrupt_count

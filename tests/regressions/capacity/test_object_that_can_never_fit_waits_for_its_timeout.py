"""A put of an object that no node can ever hold waits for its whole timeout."""

import time

import pytest

import rostrum

MB = 10**6


def measure_put(cluster, size):
    start_time = time.monotonic()
    try:
        cluster.nodes[0].connect().put("mesh/0", bytes(size), timeout=15)
        error = None
    except rostrum.Error as caught:
        error = caught
    return time.monotonic() - start_time, error


@pytest.mark.xfail(strict=False)
def test_put_above_every_limit_returns_at_once(start_cluster):
    seconds, error = measure_put(start_cluster(3, ram="100MB", disk="100MB"), 75 * MB)
    assert seconds < 7, error

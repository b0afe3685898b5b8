"""Asynchronous repeats of committed sequences need no quota, however many there are."""

import collections
import time

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs

TIMEOUT = 30


def check_repeats_already_exist(start_cluster, max_bytes):
    cluster = start_cluster(3)
    with cluster.connect() as client:
        client.create_stream("data", until_consumed=["analysis"], max_bytes=max_bytes)
        for step in range(600):
            client.put("data/0", bytes(1000), step=step, sequence=step)
    client = cluster.connect()
    start_time = time.monotonic()
    futures, error_counts = [], collections.Counter()
    for step in range(600):
        options = {"step": step, "sequence": step, "timeout": TIMEOUT}
        try:
            futures.append(client.put_async("data/0", bytes(1000), **options))
        except rostrum.Error as error:
            error_counts[type(error).__name__] += 1
    for future in futures:
        with pytest.raises(rostrum.Error) as failure:
            future.result()
        error_counts[failure.typename] += 1
    assert dict(error_counts) == {"AlreadyExistsError": 600}, time.monotonic() - start_time


def test_repeats_already_exist(start_cluster):
    check_repeats_already_exist(start_cluster, max_bytes=600_000)

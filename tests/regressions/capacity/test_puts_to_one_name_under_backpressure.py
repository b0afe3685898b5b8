"""Concurrent puts to one name proceed as the consumer frees quota or capacity."""

import collections
import concurrent.futures
import time

import pytest

TIMEOUT = 120  # The consumer needs about 5 s for all versions.


def consume_stream(client):
    for event in client.subscribe("data/*", group="analysis"):
        time.sleep(0.05)
        event.ack()


def put_asynchronously(client, names, size):
    futures = []
    for name in names:
        futures.append(client.put_async(name, bytes(size), timeout=TIMEOUT))
        time.sleep(0.02)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        return [pool.submit(future.result) for future in futures]


def put_from_threads(client, names, size):
    futures = []
    with concurrent.futures.ThreadPoolExecutor(len(names)) as pool:
        for name in names:
            futures.append(pool.submit(client.put, name, bytes(size), timeout=TIMEOUT))
            time.sleep(0.02)
    return futures


@pytest.mark.parametrize(
    ("put_all", "size", "max_bytes"),
    [(put_asynchronously, 10_000, 30_000), (put_from_threads, 8_000_000, None)],
)
def test_every_put_commits(start_cluster, put_all, size, max_bytes):
    cluster = start_cluster(3, disk="0")
    producer = cluster.connect("n0")
    producer.create_stream("data", until_consumed=["analysis"], max_bytes=max_bytes)
    names = ["data/0"] * 100
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        pool.submit(consume_stream, cluster.connect("n1"))
        try:
            errors = [future.exception() for future in put_all(producer, names, size)]
        finally:
            producer.close_stream("data")
    assert not collections.Counter(repr(error) for error in errors if error).most_common(1)

"""A space that is full of small objects accepts a larger output."""

import pytest

import rostrum
from payloads import MIB, put_payload

pytestmark = pytest.mark.tmpfs

NAME_COUNT = 5


def fill_with_small_objects(client):
    sample = bytes(3000)
    is_full = False
    while not is_full:
        futures = [
            client.put_async(f"input/{index % NAME_COUNT}", sample, timeout=3)
            for index in range(200)
        ]
        for future in futures:
            try:
                future.result()
            except rostrum.BackpressureError:
                is_full = True


def test_output_fits(start_cluster):
    client = start_cluster(3, ram="16MiB", disk="32MiB").connect("n0")
    client.create_stream("input", until_consumed=["analysis"])
    fill_with_small_objects(client)
    put_payload(client, "output/0", 1, MIB, timeout=30)

"""The result of a put has the times of its phases."""

import time

import pytest


@pytest.fixture(scope="module")
def client(shared_cluster):
    return shared_cluster.connect()


@pytest.mark.parametrize("size", [100, 5_000_000])
def test_phases_are_within_the_call(client, stream, size):
    for put in (client.put, lambda name, data: client.put_async(name, data).result()):
        start_time = time.monotonic()
        info = put(stream, bytes(size))
        call_seconds = time.monotonic() - start_time
        assert list(info.timings) == ["reserve", "write", "order", "replicate", "commit"]
        assert min(info.timings.values()) >= 0
        assert 0 < info.timings["commit"] <= sum(info.timings.values()) <= call_seconds


def test_write_phase_covers_an_open_writer(client, stream):
    with client.allocate(stream, 1_000_000, "u1") as writer:
        time.sleep(0.2)
    assert writer.info.timings["write"] >= 0.2


def test_only_the_result_of_a_put_has_timings(client, stream):
    info = client.put(stream, b"a")
    assert client.stat(stream) == info
    assert client.stat(stream).timings is None
    assert client.get(stream).timings is None

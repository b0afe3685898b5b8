"""Large hand-offs, with the default designs and with the alternatives behind switches."""

import numpy as np
import pytest

ALTERNATIVES = {
    "ROSTRUM_BUSY_POLL_MICROSECONDS": "50",
    "ROSTRUM_DEFERRED_APPENDS": "0",
    "ROSTRUM_INLINE_COMPLETIONS": "0",
    "ROSTRUM_MAX_CHUNK_BYTES": "131072",
    "ROSTRUM_AVX512": "0",
    "ROSTRUM_REQUEST_BYTES": "0",
    "ROSTRUM_SPARE_BUFFER_BYTES": "0",
    "ROSTRUM_SEND_METHOD": "2",
    "ROSTRUM_SERIAL_SENDS": "1",
    "ROSTRUM_STREAMS": "1",
}


@pytest.mark.parametrize("switches", [{}, ALTERNATIVES], ids=["defaults", "alternatives"])
def test_a_waiting_subscriber_receives_concurrent_large_objects(
    start_cluster, monkeypatch, switches
):
    for name, value in switches.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(3, rack_count=3, ram="400MB")
    producer = cluster.connect("n0")
    producer.create_stream("large", until_consumed=["group"])
    subscription = cluster.connect("n1").subscribe(["large/*"], group="group", copy=False)
    random = np.random.default_rng(1)

    for _ in range(3):
        arrays = {"large/a": random.random(9_000_001), "large/b": random.random((700, 2003)).T}
        futures = [producer.put_async(name, array) for name, array in arrays.items()]
        for future in futures:
            event = subscription.poll(60)
            assert np.array_equal(event.object.data, arrays[event.name])
            future.result()
            event.ack()

"""An open writer keeps the part of `max_bytes` that `allocate` has reserved."""

import numpy as np
import pytest

import rostrum

ELEMENT_COUNT = 100_000


@pytest.mark.tmpfs
def test_slow_writer_keeps_its_capacity(start_cluster):
    cluster = start_cluster(3, failure_timeout="4s")
    client = cluster.connect()
    client.create_stream("field", max_bytes=1_000_000, until_consumed=["analysis"])
    with client.allocate("field/0", ELEMENT_COUNT, "f8") as writer:
        writer.data[:] = 1
        with pytest.raises((rostrum.BackpressureError, rostrum.UnavailableError)):
            cluster.connect().put("field/1", np.zeros(ELEMENT_COUNT), timeout=12)
    assert client.get("field/0").data.sum() == ELEMENT_COUNT

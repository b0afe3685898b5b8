"""The put of a replaced run is fenced even if the space has no capacity for it."""

import contextlib
import itertools

import pytest

import rostrum
from backpressure import put_unless_full

SNAPSHOT = bytes(1_000_000)


def test_old_run_is_fenced_in_a_full_space(start_cluster):
    cluster = start_cluster(ram="32MB", disk="64MB")
    steps = itertools.count(1)
    client = cluster.connect()
    client.create_stream("snapshot", until_consumed=["analysis"], keep_steps=2)
    old_run = client.begin_run("snapshot", name_count=1)
    with contextlib.suppress(rostrum.BackpressureError):
        for step in steps:
            put_unless_full(client, "snapshot/0", SNAPSHOT, step=step, run=old_run.id, timeout=5)

    run = client.begin_run("snapshot", name_count=1)
    with pytest.raises(rostrum.FencedError):
        client.put("snapshot/0", SNAPSHOT, step=run.step + 1, run=old_run.id, timeout=15)

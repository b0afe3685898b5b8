"""A put after a rollback's call has timed out keeps its sequence, also once it has retired."""

import contextlib

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs

STREAMS = [f"output{index}" for index in range(60)]


def start_rollback(client, stream):
    """Call `retire_after_step` with a timeout of 0.2 to 12 ms, so that some calls end early."""
    timeout = 0.0002 * (STREAMS.index(stream) + 1)
    with contextlib.suppress(rostrum.UnavailableError):
        client.retire_after_step(f"{stream}/*", 0, timeout=timeout)


def test_put_that_retires_before_the_rollback_applies_keeps_its_sequence(start_cluster):
    client = start_cluster(3, shards=4).connect()
    for stream in STREAMS:
        client.create_stream(stream, keep_last=1)
        start_rollback(client, stream)
        for step in (1, 2):
            client.put(f"{stream}/0", b"state", step=step, sequence=step)
    for stream in STREAMS:
        with pytest.raises((rostrum.AlreadyExistsError, rostrum.StaleSequenceError)):
            client.put(f"{stream}/0", b"repeat", step=1, sequence=1)


def test_put_that_retires_after_begin_run_keeps_its_sequence(start_cluster):
    client = start_cluster(3, shards=4).connect()
    for stream in STREAMS:
        client.create_stream(stream, keep_last=5)
        run = client.begin_run(stream, name_count=1)
        start_rollback(client, stream)
        client.put(f"{stream}/0", b"state", step=1, sequence=1, run=run.id)
    for stream in STREAMS:
        run = client.begin_run(stream, name_count=1)
        assert run.step == 1
        client.retire(f"{stream}/0", 1)
        with pytest.raises(rostrum.InvalidArgumentError, match="has committed"):
            client.put(f"{stream}/0", b"repeat", step=2, sequence=1, run=run.id)

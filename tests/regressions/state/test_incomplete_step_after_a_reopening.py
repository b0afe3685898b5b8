"""A step that a closure has made incomplete does not complete after a reopening."""

import pytest

import rostrum


def test_skipped_step_cannot_complete(shared_cluster, stream):
    client = shared_cluster.connect()
    first, second = f"{stream}/0", f"{stream}/1"
    run = client.begin_run(stream, name_count=2)
    client.put(first, b"state", step=1, run=run.id)
    client.close_stream(stream)
    events = client.subscribe(f"{stream}/*", complete_steps=True)
    assert [event.kind for event in events] == ["incomplete"]
    client.get_run(stream)  # Every shard then has the home shard's record.
    client.reopen_stream(stream)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put(first, b"state", step=1, run=run.id)
    with pytest.raises(rostrum.InvalidArgumentError, match="was incomplete"):
        client.put(second, b"state", step=1, run=run.id)
    client.put(second, b"state", step=2, run=run.id)

    run = client.begin_run(stream, name_count=2)
    for name in (first, second):
        client.put(name, b"state", step=1, run=run.id)
    assert client.begin_run(stream, name_count=2).step == 1

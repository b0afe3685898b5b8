"""A rollback forgets the sequences above its step, also once it is merged with others."""

import pytest

import rostrum


@pytest.mark.tmpfs
def test_only_the_rolled_back_sequence_commits_again(start_cluster):
    client = start_cluster(3).connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    client.retire_after_step("field/*", 0)  # It precedes the puts, and is merged too.
    for step in (4, 10):
        info = client.put("field/summary", b"first", step=step, sequence=step)
        client.ack("field/summary", info.version, "analysis")
    client.retire_after_step("field/*", 5)
    for step in range(11, 1111):  # A solver that rejects each step once.
        client.retire_after_step("field/*", step)

    with pytest.raises(rostrum.AlreadyExistsError):
        client.put("field/summary", b"repeated", step=4, sequence=4)
    assert client.put("field/summary", b"repeated", step=10, sequence=10).version == 3

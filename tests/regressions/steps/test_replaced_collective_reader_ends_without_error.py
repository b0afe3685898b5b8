"""A collective reader ends normally only if no later one has replaced it."""

import pytest

import rostrum


def test_replaced_reader_is_fenced_instead_of_ending(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    client.put(f"{stream}/0", b"data", step=0, run=client.begin_run(stream, 1).id)
    client.close_stream(stream)
    with (
        client.subscribe_steps(stream, group="analysis", reader=(0, 1)) as first,
        client.subscribe_steps(stream, group="analysis", reader=(0, 1)) as second,
    ):
        second.poll(30).ack()
        for _ in range(2):
            with pytest.raises(rostrum.FencedError):
                first.poll(30)
        # The check of the replacement does not need a poll that waits.
        shared_cluster.wait_until(lambda: second.poll(0) is None and second.ended)

"""Full shards drain although an output's event sequences grow with each input name."""

import itertools

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs


def create_full_shards(start_cluster):
    client = start_cluster(3, shard_memory="256KiB").connect()
    client.create_stream("input", until_consumed=["analysis"])
    client.create_stream("output", keep_last=1)

    def has_committed(future):
        try:
            return future.result() is not None
        except rostrum.BackpressureError:
            return False

    input_count = 0
    for batch in itertools.count():
        futures = [client.put_async(f"input/{batch}.{i}", b"x", timeout=3) for i in range(400)]
        committed_count = sum(map(has_committed, futures))
        input_count += committed_count
        if committed_count < len(futures) // 2:
            break
    return client, input_count


def test_output_with_event_sequences_drains_full_shards(start_cluster):
    client, input_count = create_full_shards(start_cluster)
    with client.subscribe("input/*", group="analysis") as subscription:
        for _ in range(input_count):
            event = subscription.poll()
            client.put("output/0", b"y", sequence=event.sequence, timeout=15)
            event.ack()


# Not strict: the concurrent puts decide how full the shard of the outputs is.
GROWING_OUTPUT = pytest.mark.xfail(
    reason="the event sequences of output/0 exceed the budget",
    raises=rostrum.BackpressureError,
    strict=False,
)


@pytest.mark.parametrize("growth_bytes", [0, pytest.param(1, marks=GROWING_OUTPUT)])
def test_second_output_without_a_sequence(start_cluster, growth_bytes):
    client, _ = create_full_shards(start_cluster)
    with client.subscribe("input/*", group="analysis") as subscription:
        for index in range(200):
            event = subscription.poll()
            client.put("output/0", b"y", sequence=event.sequence, timeout=15)
            attributes = {"progress": "x" * growth_bytes * index}
            timeout = 3 if growth_bytes else 15
            client.put("output/6", b"z", attrs=attributes, timeout=timeout)  # The same shard.
            event.ack()

"""The steps of a closed stream are final for that closure only, also if its run record lags."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import rostrum

NAME_COUNT = 8
STREAMS = [f"field{index}" for index in range(8)]  # Some have their home shard at the cut link.


@pytest.fixture
def client_and_cut(create_cluster, shape_network):
    """Return a client, and a function that cuts the link between two other nodes' shard leaders."""
    cluster = create_cluster(6, ram="16MB", shards=4)
    network = shape_network(cluster, link_rate=None)
    cluster.start()
    status = cluster.get_status()
    leaders = {shard["leader"] for shard in status["shards"]} - {status["controller"]["leader"]}
    spare_names = [node.name for node in cluster.nodes if node.name not in leaders]
    first, second = map(cluster.get_node, [*sorted(leaders), *spare_names][:2])
    client = network.connect(next(node for node in cluster.nodes if node not in (first, second)))
    for stream in STREAMS:
        client.create_stream(stream)
        client.begin_run(stream, name_count=NAME_COUNT)

    def cut_link():
        time.sleep(1)  # The records of the earlier calls reach every shard.
        network.block_traffic([first], [second])
        network.block_traffic([second], [first])

    return client, cut_link


def map_streams(function):
    with ThreadPoolExecutor(len(STREAMS)) as pool:
        return list(pool.map(function, STREAMS))


def test_complete_step_arrives_as_data_after_the_second_closure(client_and_cut):
    client, cut_link = client_and_cut
    map_streams(client.close_stream)
    cut_link()

    def produce_and_consume(stream):
        client.reopen_stream(stream)
        for rank in range(NAME_COUNT):
            client.put(f"{stream}/{rank}", b"state", step=1, run=1)
        client.close_stream(stream)
        return [event.kind for event in client.subscribe(f"{stream}/*", complete_steps=True)]

    assert map_streams(produce_and_consume) == [["data"] * NAME_COUNT] * len(STREAMS)


def test_step_that_begins_after_the_reopening_is_accepted(client_and_cut):
    client, cut_link = client_and_cut
    cut_link()

    def produce(stream):
        client.close_stream(stream)
        client.reopen_stream(stream)
        for rank in range(NAME_COUNT):
            if rank == NAME_COUNT - 1:
                time.sleep(3)  # The delayed reports arrive before the step is complete.
            client.put(f"{stream}/{rank}", b"state", step=1, run=1)

    map_streams(produce)


def test_step_that_arrived_as_incomplete_does_not_complete(client_and_cut):
    client, cut_link = client_and_cut
    thread_count = 128  # The cut must fall between a shard's report and the final record.

    def is_incomplete_step_completed(stream):
        run = client.begin_run(stream, name_count=2)
        client.put(f"{stream}/0", b"state", step=1, run=run.id)
        with client.subscribe(f"{stream}/0", complete_steps=True) as subscription:
            client.close_stream(stream)
            kind = subscription.poll(60).kind
        client.reopen_stream(stream)
        try:
            client.put(f"{stream}/1", b"state", step=1, run=run.id)
        except rostrum.InvalidArgumentError:
            return False
        return kind == "incomplete" and client.begin_run(stream, name_count=2).step == 1

    def find_affected_streams(thread_index):
        streams = []
        for index in itertools.count():
            stream = f"race{thread_index}-{index}"
            if is_incomplete_step_completed(stream):
                streams.append(stream)
            if cut.done():
                break
        return streams

    with ThreadPoolExecutor(thread_count + 1) as pool:
        cut = pool.submit(cut_link)
        results = list(pool.map(find_affected_streams, range(thread_count)))
    cut.result()
    assert list(itertools.chain(*results)) == []

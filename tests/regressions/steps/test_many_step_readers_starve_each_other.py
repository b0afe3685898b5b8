"""Thousands of readers receive a step of thousands of names together."""

import collections
import concurrent.futures
import threading

import pytest

import rostrum
from large_spaces import count_elections, put_names

pytestmark = pytest.mark.tmpfs

READER_COUNT = 2000


def check_every_reader_gets_the_step(start_cluster, name_count):
    cluster = start_cluster(5)
    client = cluster.connect()
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count)
    put_names(cluster, lambda index: f"field/{index}", name_count, step=1, run=run.id)
    client.get_step("field", 1, wait=True)

    # The ranks are threads that share clients, to save the host's CPU time.
    clients = [cluster.connect(node.name) for node in cluster.nodes for _ in range(8)]
    subscriptions = [
        clients[rank % len(clients)].subscribe_steps(
            "field", group="analysis", reader=(rank, READER_COUNT)
        )
        for rank in range(READER_COUNT)
    ]
    barrier = threading.Barrier(READER_COUNT)

    def poll_step(subscription):
        barrier.wait()
        try:
            return "nothing" if subscription.poll(timeout=45) is None else "the step"
        except rostrum.Error as error:
            return type(error).__name__

    election_count = count_elections(cluster)
    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        outcomes = collections.Counter(executor.map(poll_step, subscriptions))
    report = f"within 45 s: {outcomes}; {count_elections(cluster) - election_count} elections"
    print(report)
    assert outcomes == {"the step": READER_COUNT}, report


@pytest.mark.large
def test_many_readers_get_a_step_of_many_names(start_cluster):
    check_every_reader_gets_the_step(start_cluster, name_count=6000)

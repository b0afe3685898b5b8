"""If each step of a run has its own names, a group still receives every complete step."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import rostrum
from network_faults import block_both_directions

NAME_PER_STEP = "field/{step}/{rank}"


def begin_stream(client, name_count):
    client.create_stream("field", until_consumed=["analysis"])
    return client.begin_run("field", name_count).id


def check_no_step_retires_unread(client, step_count, name_count):
    """Every put has been acknowledged before the group subscribes."""
    client.close_stream("field")
    assert len(list(client.list_versions("field/*"))) == step_count * name_count
    received_steps = set()
    with client.subscribe_steps("field", "analysis") as subscription:
        for step in subscription:
            assert step.read().tolist() == [step.step] * name_count
            received_steps.add(step.step)
            step.ack()
    live_steps = {info.step for info in client.list_versions("field/*")}
    missing_steps = sorted(set(range(step_count)) - received_steps)
    assert not missing_steps, (
        f"{len(missing_steps)} of {step_count} complete steps were not delivered, and "
        f"{len(set(missing_steps) - live_steps)} of those have retired: {missing_steps[:20]}"
    )


def run_asynchronous_producer(cluster, name_format):
    step_count, name_count = 300, 2
    client = cluster.connect()
    run = begin_stream(client, name_count)
    for step, rank in itertools.product(range(step_count), range(name_count)):
        name = name_format.format(step=step, rank=rank)
        client.put_async(name, np.array([step]), step=step, run=run)
    client.flush()
    check_no_step_retires_unread(client, step_count, name_count)


def run_synchronous_producer(create_cluster, shape_network, name_format):
    cluster = create_cluster(5, shards=4, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    leaders = {cluster.get_node(shard["leader"]) for shard in cluster.get_status()["shards"]}
    client = network.connect(min(cluster.nodes, key=lambda node: node in leaders))
    run = begin_stream(client, 1)
    is_done = threading.Event()

    def put_steps():
        step = 0
        while not is_done.wait(0.005):
            client.put(name_format.format(step=step, rank=0), np.array([step]), step=step, run=run)
            step += 1
        return step

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(put_steps)
        try:
            for first, second in itertools.combinations(leaders, 2):
                block_both_directions(network, [first], [second])
                time.sleep(1)
                network.heal_partitions()
                time.sleep(1)
        finally:
            is_done.set()
        check_no_step_retires_unread(client, future.result(), 1)


def test_asynchronous_steps_reach_the_group(start_cluster):
    run_asynchronous_producer(start_cluster(3), NAME_PER_STEP)


def test_synchronous_steps_reach_the_group_after_a_cut_link(create_cluster, shape_network):
    run_synchronous_producer(create_cluster, shape_network, NAME_PER_STEP)


def test_put_below_a_complete_step_is_refused(shared_cluster, stream):
    client = shared_cluster.connect()
    run = client.begin_run(stream, 1).id
    client.put(f"{stream}/2", b"", step=2, run=run)
    with client.subscribe(f"{stream}/*", complete_steps=True) as subscription:
        assert subscription.poll().step == 2
    client.put(f"{stream}/3", b"", step=3, run=run)
    with client.subscribe(f"{stream}/3", complete_steps=True) as subscription:
        assert subscription.poll().step == 3  # So every shard has applied step 2.
    with pytest.raises(rostrum.InvalidArgumentError, match="already complete"):
        client.put(f"{stream}/1", b"", step=1, run=run)

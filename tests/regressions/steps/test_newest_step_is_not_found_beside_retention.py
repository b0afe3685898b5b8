"""Without a run, `get_step` finds a complete step beside fast retention and a late shard."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import rostrum
from network_faults import block_both_directions

NAME_COUNT = 8


def collect_wrong_answers(create_cluster, shape_network, has_run):
    cluster = create_cluster(5, shards=4, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    leaders = {shard["leader"] for shard in cluster.get_status()["shards"]}
    reader_node = min(cluster.nodes, key=lambda node: node.name in leaders)
    other_nodes = [node for node in cluster.nodes if node is not reader_node]
    producer, reader = network.connect(other_nodes[0]), network.connect(reader_node)
    producer.create_stream("field", keep_last=3)
    run = producer.begin_run("field", NAME_COUNT).id if has_run else None
    is_done = threading.Event()

    def put_step(step):
        for rank in range(NAME_COUNT):
            producer.put_async(f"field/{rank}", np.array([step]), step=step, run=run)
        producer.flush()

    def put_steps():
        for step in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count(2)):
            put_step(step)

    put_step(1)
    errors = []
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(put_steps)
        try:
            for node in 4 * other_nodes:
                block_both_directions(network, [reader_node], [node])
                heal_timer = threading.Timer(1, network.heal_partitions)
                heal_timer.start()
                while heal_timer.is_alive():
                    try:
                        reader.get_step("field", name_count=NAME_COUNT)
                    except rostrum.NotFoundError as error:
                        errors.append(str(error))
                    assert reader.find_complete_step("field/*", NAME_COUNT) is not None
                if errors:
                    break
        finally:
            is_done.set()
        future.result()
    return errors


def test_get_step_finds_a_complete_step(create_cluster, shape_network):
    errors = collect_wrong_answers(create_cluster, shape_network, has_run=False)
    assert not errors, "get_step found no step, although at least two were complete throughout"

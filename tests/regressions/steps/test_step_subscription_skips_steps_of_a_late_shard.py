"""`subscribe_steps` delivers steps that have their own names, also if one shard answers late."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from network_faults import block_both_directions


def list_skipped_steps(create_cluster, shape_network, name_format):
    cluster = create_cluster(5, shards=4, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    leaders = {cluster.get_node(shard["leader"]) for shard in cluster.get_status()["shards"]}
    reader_node = min(cluster.nodes, key=lambda node: node in leaders)
    other_nodes = [node for node in cluster.nodes if node is not reader_node]
    producer, reader = network.connect(other_nodes[0]), network.connect(reader_node)
    subscription = reader.subscribe_steps("field", name_count=1)
    is_done = threading.Event()

    def put_steps():
        step = 0
        while not is_done.wait(0.05):
            producer.put(name_format.format(step=step), np.array([step]), step=step)
            step += 1
        producer.close_stream("field")
        return step

    with ThreadPoolExecutor(2) as pool:
        step_count = pool.submit(put_steps)
        numbers = pool.submit(lambda: [step.step for step in subscription])
        try:
            for node in 3 * other_nodes:
                time.sleep(1.5)
                block_both_directions(network, [reader_node], [node])
                time.sleep(1)
                network.heal_partitions()
        finally:
            is_done.set()
    return sorted(set(range(step_count.result())) - set(numbers.result()))


def test_every_step_arrives(create_cluster, shape_network):
    assert list_skipped_steps(create_cluster, shape_network, "field/{step}") == []

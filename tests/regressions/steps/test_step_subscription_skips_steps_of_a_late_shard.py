"""`subscribe_steps` silently skips steps if each has its own name and one shard answers late.

Trigger: one producer puts "field/STEP" synchronously and in order, with `name_count=1` and no run.
The link between the reader's node and one shard's leader is cut for a second.

Cause: StepDirectory::ReadSteps (src/node/steps/step_directory.cc) merges answers that the shards
gave at different times. The late shard lists a step that was put after the early ones answered, and
those lack the steps in between. StepPoll::DeliverStep (src/node/steps/step_poll.cc) moves
`passed_step` to the listed step. Only the same names in every step make one page consistent.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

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


@pytest.mark.xfail(strict=False)
def test_every_step_arrives(create_cluster, shape_network):
    assert list_skipped_steps(create_cluster, shape_network, "field/{step}") == []

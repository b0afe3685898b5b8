"""find_complete_step finds a step although the shards answer at different times."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from network_faults import block_both_directions

NAME_COUNT = 8


def test_search_beside_a_fast_producer_never_reports_a_first_start(create_cluster, shape_network):
    cluster = create_cluster(6, rack_count=3, shards=4, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    producer, client = network.connect(cluster.nodes[0]), network.connect(cluster.nodes[0])
    producer.create_stream("field", keep_steps=1)
    run = producer.begin_run("field", NAME_COUNT)
    is_done = threading.Event()

    def put_step(step):
        for rank in range(NAME_COUNT):
            producer.put_async(f"field/{rank}", b"state", step=step, run=run.id)
        producer.flush()

    def put_steps():
        for step in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count(2)):
            put_step(step)

    put_step(1)
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(put_steps)
        try:
            for first, second in itertools.combinations(cluster.nodes, 2):
                block_both_directions(network, [first], [second])
                heal_timer = threading.Timer(1, network.heal_partitions)
                heal_timer.start()
                while heal_timer.is_alive():
                    assert client.find_complete_step("field/*", NAME_COUNT) is not None
        finally:
            is_done.set()
        future.result()

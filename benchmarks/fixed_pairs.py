#!/usr/bin/env python3
"""Time bursts between fixed producers and consumers, on links of which some paths are slow or cut.

No name can move to another consumer, so only the transfers can avoid a slow path. It needs root,
and runs in its own network namespaces. PYTHONPATH must contain tests/cluster.
"""

import argparse
import concurrent.futures
import contextlib
import os
import tempfile
import threading
import time
from pathlib import Path

from harness import TEST_DIRECTORY, Cluster
from shaped_network import enter_empty_network, open_shaped_network

PRODUCERS_PER_CONSUMER = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--consumers", type=int, default=2)
    parser.add_argument("--idle-nodes", type=int, default=2)
    parser.add_argument("--size", type=int, default=10_000_000, help="bytes per object")
    parser.add_argument("--period", type=float, default=1, help="seconds between bursts")
    parser.add_argument("--load", type=float, default=0.8, help="of the consumers' links")
    parser.add_argument(
        "--model-size",
        type=int,
        default=0,
        help="bytes that all producers read from the second burst on",
    )
    parser.add_argument("--bursts", type=int, default=8)
    parser.add_argument(
        "--slowdowns",
        type=float,
        nargs="*",
        default=[],
        help="how many times slower than a link the paths of a consumer's first producers are; "
        "inf cuts a path",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    link_rate = int(PRODUCERS_PER_CONSUMER * arguments.size / arguments.period / arguments.load)
    producer_count = PRODUCERS_PER_CONSUMER * arguments.consumers
    node_count = producer_count + arguments.consumers + arguments.idle_nodes
    delays: list[list[float]] = [[] for _ in range(arguments.bursts)]
    payload = os.urandom(arguments.size)

    with enter_empty_network(), tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        cluster = Cluster(
            Path(directory),
            node_count,
            rack_count=node_count,
            ram=str(16 * arguments.size + 2 * arguments.model_size + 32_000_000),
        )
        with (
            open_shaped_network(cluster, link_rate=link_rate) as network,
            contextlib.closing(cluster),
        ):
            cluster.start()
            producers = cluster.nodes[-producer_count:]
            consumers = cluster.nodes[-producer_count - arguments.consumers : -producer_count]
            clients = {node: network.connect(node) for node in producers + consumers}
            clients[producers[0]].create_stream("snapshot", until_consumed=["analysis"])
            subscriptions = [
                clients[node].subscribe(f"snapshot/{index}/*", group="analysis")
                for index, node in enumerate(consumers)
            ]
            network.limit_paths(
                *(
                    (
                        [producers[PRODUCERS_PER_CONSUMER * index + rank]],
                        [node],
                        int(link_rate / slowdown),
                    )
                    for index, node in enumerate(consumers)
                    for rank, slowdown in enumerate(arguments.slowdowns)
                )
            )
            if arguments.model_size:
                network.connect(cluster.nodes[0]).put("model/0", os.urandom(arguments.model_size))
            start_time = time.monotonic() + 1
            lock = threading.Lock()

            def produce(rank: int) -> None:
                name = f"snapshot/{rank // PRODUCERS_PER_CONSUMER}/{rank}"
                for burst in range(arguments.bursts):
                    time.sleep(max(0, start_time + burst * arguments.period - time.monotonic()))
                    clients[producers[rank]].put(name, payload, step=burst)

            def read_model(rank: int) -> float:
                due_time = start_time + arguments.period
                time.sleep(max(0, due_time - time.monotonic()))
                clients[producers[rank]].get("model/0")
                return time.monotonic() - due_time

            def consume(index: int) -> None:
                for _ in range(PRODUCERS_PER_CONSUMER * arguments.bursts):
                    event = subscriptions[index].poll(timeout=60)
                    due_time = start_time + event.object.step * arguments.period
                    with lock:
                        delays[event.object.step].append(time.monotonic() - due_time)
                    assert bytes(event.object.data) == payload
                    event.ack()

            with concurrent.futures.ThreadPoolExecutor(2 * node_count) as pool:
                model_readers = range(producer_count if arguments.model_size else 0)
                model_times = pool.map(read_model, model_readers)
                futures = [pool.submit(produce, rank) for rank in range(producer_count)]
                futures += [pool.submit(consume, index) for index in range(arguments.consumers)]
                for future in futures:
                    future.result()
            if arguments.model_size:
                spare_rate = link_rate * (1 - arguments.load / PRODUCERS_PER_CONSUMER)
                model_limit = arguments.model_size / spare_rate
                print(
                    f"slowest read of the model {max(model_times):.2f} s, limit {model_limit:.2f} s"
                )
            status = cluster.get_status(check=False)

    required_bytes = producer_count * (arguments.bursts * arguments.size + arguments.model_size)
    print(
        f"limit {arguments.load * arguments.period:.2f} s; last hand-offs:",
        *(f"{max(burst):.2f}" for burst in delays),
        end="; ",
    )
    for counter in ["sent_bytes", "relayed_bytes", "repeated_bytes"]:
        byte_count = sum(node.get(counter, 0) for node in status["nodes"])
        print(f"{counter} {byte_count / required_bytes:.3f}", end="; ")
    print(len(status["problems"]), "problems")


if __name__ == "__main__":
    main()

"""Compares puts and gets in a space with many live objects and in an empty one.

Both spaces have default settings. Each object has its own name. Each get reads another object,
from another node.
"""

import itertools
import math
import os
import random
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

import rostrum
from local_space import LocalSpace, create_argument_parser, create_local_space
from resume_small_objects import put_objects

ROUND_COUNT = 10
CALLS_PER_ROUND = 1000
# In the empty space. The reader's node has no replica of at least a quarter of them.
MIN_OBJECT_COUNT = 4 * ROUND_COUNT * CALLS_PER_ROUND


def fill_space(space: LocalSpace, node_count: int, objects_per_node: int, size: int) -> None:
    space.start()
    with ProcessPoolExecutor(node_count) as executor:
        futures = [
            executor.submit(put_objects, space.path, index, objects_per_node, size)
            for index in range(node_count)
        ]
    for future in futures:
        future.result()


def create_operations(
    client: rostrum.Client, node_count: int, objects_per_node: int, size: int
) -> dict[str, Callable[[], object]]:
    numbers = itertools.count()
    infos = (
        client.stat(f"sample/{index % node_count}-{index // node_count}")
        for index in random.sample(range(node_count * objects_per_node), MIN_OBJECT_COUNT)
    )
    # The median of local and remote gets together would jump between the two.
    names = iter([info.name for info in infos if all(r.node != "n0" for r in info.replicas)])
    return {
        "put": lambda: client.put(f"probe/{next(numbers)}", os.urandom(size)),
        "get": lambda: client.get(next(names)),
    }


def time_calls(operation: Callable[[], object]) -> Iterator[float]:
    for _ in range(CALLS_PER_ROUND):
        start_time = time.perf_counter()
        operation()
        yield time.perf_counter() - start_time


def compare_operations(label: str, empty: Callable[[], object], full: Callable[[], object]) -> None:
    empty_seconds: list[float] = []
    full_seconds: list[float] = []
    for _ in range(ROUND_COUNT):
        empty_seconds += time_calls(empty)
        full_seconds += time_calls(full)
    for percentile in (50, 99):
        before, after = (
            1e6 * statistics.quantiles(seconds, n=100)[percentile - 1]
            for seconds in (empty_seconds, full_seconds)
        )
        print(f"{label} p{percentile}: {before:.0f} to {after:.0f} us, {after / before:.2f}x")


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=4, racks=4)
    parser.add_argument("--count", type=int, default=10_000_000)
    parser.add_argument("--size", type=int, default=100)
    arguments = parser.parse_args()
    nodes, size = arguments.nodes, arguments.size
    objects_per_node = arguments.count // nodes
    min_objects_per_node = math.ceil(MIN_OBJECT_COUNT / nodes)
    with create_local_space(arguments) as full, create_local_space(arguments) as empty:
        fill_space(empty, nodes, min_objects_per_node, size)
        start_time = time.monotonic()
        try:
            fill_space(full, nodes, objects_per_node, size)
        finally:
            status = full.wait_for_status(lambda _: True)
            live_count = status["streams"]["sample"]["live"]
            seconds = time.monotonic() - start_time
            print(f"{live_count} objects in {seconds:.0f} s; problems: {status['problems']}")
        with rostrum.connect(empty.path, "n0") as first, rostrum.connect(full.path, "n0") as second:
            in_empty = create_operations(first, nodes, min_objects_per_node, size)
            in_full = create_operations(second, nodes, objects_per_node, size)
            for label, operation in in_empty.items():
                compare_operations(label, operation, in_full[label])


if __name__ == "__main__":
    main()

"""Compares puts and gets in a space with many live objects and in an empty one.

Both spaces have default settings. Each object has its own name.
"""

import itertools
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
# The objects that the gets in the empty space read.
MIN_OBJECTS_PER_NODE = 100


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
    return {
        "put": lambda: client.put(f"probe/{next(numbers)}", os.urandom(size)),
        "get": lambda: client.get(
            f"sample/{random.randrange(node_count)}-{random.randrange(objects_per_node)}"
        ),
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
    parser.set_defaults(nodes=16, racks=8)
    parser.add_argument("--count", type=int, default=10_000_000)
    parser.add_argument("--size", type=int, default=200)
    arguments = parser.parse_args()
    nodes, size = arguments.nodes, arguments.size
    objects_per_node = arguments.count // nodes
    with create_local_space(arguments) as empty, create_local_space(arguments) as full:
        fill_space(empty, nodes, MIN_OBJECTS_PER_NODE, size)
        start_time = time.monotonic()
        try:
            fill_space(full, nodes, objects_per_node, size)
        finally:
            status = full.wait_for_status(lambda _: True)
            live_count = status["streams"]["sample"]["live"]
            seconds = time.monotonic() - start_time
            print(f"{live_count} objects in {seconds:.0f} s; problems: {status['problems']}")
        with rostrum.connect(empty.path, "n0") as first, rostrum.connect(full.path, "n0") as second:
            in_empty = create_operations(first, nodes, MIN_OBJECTS_PER_NODE, size)
            in_full = create_operations(second, nodes, objects_per_node, size)
            for label, operation in in_empty.items():
                compare_operations(label, operation, in_full[label])


if __name__ == "__main__":
    main()

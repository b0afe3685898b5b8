"""Times the repair and the drain of a node that holds many small objects."""

import signal
import time

from local_space import (
    LocalSpace,
    Status,
    create_argument_parser,
    create_local_space,
    list_dead_nodes,
)
from resume_small_objects import put_from_all_nodes


def sum_cpu_seconds(status: Status, omitted_node: str) -> float:
    nodes = [node for node in status["nodes"] if node["state"] == "up"]
    return float(sum(node["cpu_seconds"] for node in nodes if node["name"] != omitted_node))


def count_under_protected(status: Status) -> int:
    return int(status["streams"].get("sample", {"under_protected": 1})["under_protected"])


def measure_repair(space: LocalSpace, node: str) -> None:
    cpu_seconds = -sum_cpu_seconds(space.wait_for_status(lambda _: True), node)
    space.signal_nodes([node], signal.SIGKILL)
    space.wait_for_status(lambda status: node in list_dead_nodes(status))
    start_time = time.monotonic()
    status = space.wait_for_status(lambda status: count_under_protected(status) == 0, timeout=600)
    cpu_seconds += sum_cpu_seconds(status, node)
    print(f"repair {time.monotonic() - start_time:.1f} s; {cpu_seconds:.1f} CPU-s", flush=True)


def measure_drain(space: LocalSpace, node: str) -> None:
    cpu_seconds = -sum_cpu_seconds(space.wait_for_status(lambda _: True), node)
    seconds = space.time_command("drain", node)
    cpu_seconds += sum_cpu_seconds(space.wait_for_status(lambda _: True), node)
    print(f"drain {seconds:.1f} s; {cpu_seconds:.1f} CPU-s", flush=True)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=6, racks=6)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=200)
    parser.add_argument("--ram", default="512MB")
    arguments = parser.parse_args()
    with create_local_space(arguments, f"--ram={arguments.ram}", "--disk=4GB") as space:
        space.start()
        put_from_all_nodes(space.path, arguments.nodes, arguments.count, arguments.size)
        measure_repair(space, f"n{arguments.nodes - 1}")
        measure_drain(space, f"n{arguments.nodes - 2}")


if __name__ == "__main__":
    main()

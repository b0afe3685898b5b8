"""Times the resume of a space with many small objects, until they are protected again."""

import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import rostrum
from local_space import Status, create_argument_parser, create_local_space

MAX_PENDING_COUNT = 512


def put_objects(space_path: Path, node_index: int, object_count: int, size: int) -> None:
    with rostrum.connect(space_path, f"n{node_index}") as client:
        for start in range(0, object_count, MAX_PENDING_COUNT):
            futures = [
                client.put_async(f"sample/{node_index}-{index}", os.urandom(size), timeout=120)
                for index in range(start, min(start + MAX_PENDING_COUNT, object_count))
            ]
            for future in futures:
                future.result()


def put_from_all_nodes(space_path: Path, node_count: int, object_count: int, size: int) -> None:
    with ProcessPoolExecutor(node_count) as executor:
        futures = [
            executor.submit(put_objects, space_path, index, object_count // node_count, size)
            for index in range(node_count)
        ]
    for future in futures:
        future.result()


def is_protected(status: Status) -> bool:
    streams = status["streams"].values()
    return (
        bool(streams)
        and not any(stream["under_protected"] for stream in streams)
        and not status["problems"]
    )


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=3, racks=3)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=200)
    parser.add_argument("--ram", default="512MB")
    parser.add_argument("--resumes", type=int, default=1)
    arguments = parser.parse_args()
    with create_local_space(arguments, f"--ram={arguments.ram}", "--disk=4GB") as space:
        space.start()
        put_from_all_nodes(space.path, arguments.nodes, arguments.count, arguments.size)
        for _ in range(arguments.resumes):
            down_seconds = space.time_command("down")
            start_time = time.monotonic()
            up_seconds = space.start()
            status = space.wait_for_status(is_protected, timeout=600)
            protection_seconds = time.monotonic() - start_time
            cpu_seconds = sum(node["cpu_seconds"] for node in status["nodes"])
            print(
                f"down {down_seconds:.1f} s; up {up_seconds:.1f} s; "
                f"protected {protection_seconds:.1f} s after its start; {cpu_seconds:.1f} CPU-s",
                flush=True,
            )


if __name__ == "__main__":
    main()

"""Counts the network bytes of selections from a global array that 24 writers put as cubes.

The reader has no local node, so every byte crosses the loopback interface. The count includes
requests and TCP/IP headers, less the idle traffic. Run it in a network namespace of its own.
"""

import functools
import math
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import rostrum
from global_array_rank import WRITER_GRID, get_box, make_field
from local_space import create_argument_parser, create_local_space

REPEAT_COUNT = 20


def read_loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])


def measure_traffic(function: Callable[[], object]) -> tuple[int, float]:
    """Return the bytes on the loopback interface during a call, and its duration in seconds."""
    initial_bytes, start_time = read_loopback_bytes(), time.monotonic()
    function()
    return read_loopback_bytes() - initial_bytes, time.monotonic() - start_time


def report_read(
    label: str, read: Callable[[], object], selected_bytes: int, block_count: int
) -> None:
    idle_bytes, idle_seconds = measure_traffic(lambda: time.sleep(1))
    sent_bytes, seconds = measure_traffic(lambda: [read() for _ in range(REPEAT_COUNT)])
    network_bytes = (sent_bytes - seconds * idle_bytes / idle_seconds) / REPEAT_COUNT
    print(
        f"{label}: {selected_bytes} bytes in {block_count} blocks, {network_bytes:.0f} sent,"
        f" target {1.25 * selected_bytes + 4096 * block_count:.0f},"
        f" {1e3 * seconds / REPEAT_COUNT:.1f} ms"
    )


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=4, racks=4)
    parser.add_argument("--length", type=int, default=624, help="of each axis; a multiple of 24")
    arguments = parser.parse_args()
    length = arguments.length
    boxes = [get_box(WRITER_GRID, rank, length) for rank in range(math.prod(WRITER_GRID))]
    # Each is (start, count). The halo is one face of a writer's cube, two cells deep.
    selections = {
        "plane 0": ([5, 0, 0], [1, length, length]),
        "plane 1": ([0, 5, 0], [length, 1, length]),
        "plane 2": ([0, 0, 5], [length, length, 1]),
        "halo": ([0, 0, boxes[0][1][2]], [*boxes[0][1][:2], 2]),
        "box": ([size - 4 for size in boxes[0][1]], [8, 8, 8]),
    }
    with create_local_space(arguments, f"--ram={2**28 + 8 * length**3}") as space:
        space.start()
        for rank, box in enumerate(boxes):
            with rostrum.connect(space.path, f"n{rank % arguments.nodes}") as writer:
                block = rostrum.Block(make_field(box, length), box[0], [length] * 3)
                writer.put(f"field/{rank}", {"c": block}, 0)
        with rostrum.connect(space.path, shared_memory=False) as reader:
            step = reader.get_step("field", 0, name_count=len(boxes))
            for label, (start, count) in selections.items():
                selection = tuple(slice(s, s + n) for s, n in zip(start, count, strict=True))
                read = functools.partial(step.read, "c", selection)
                assert np.array_equal(read(), make_field((start, count), length))
                block_count = math.prod(
                    (s + n - 1) // size - s // size + 1
                    for s, n, size in zip(start, count, boxes[0][1], strict=True)
                )
                report_read(label, read, 8 * math.prod(count), block_count)
            reader.put("bytes", np.random.default_rng().bytes(30_000_000))
            read_range = functools.partial(reader.get, "bytes", offset=1_234_567, length=100_000)
            report_read("byte range", read_range, 100_000, 1)


if __name__ == "__main__":
    main()

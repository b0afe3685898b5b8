"""Times many ranks that ask for the newest complete step at once, over a large backlog."""

import ctypes
import multiprocessing
import time
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path

import rostrum
from local_space import create_argument_parser, create_local_space, report_values

ROUND_COUNT = 3
ROUND_INTERVAL_SECONDS = 2


def run_rank(
    space: Path,
    node: str,
    name: str,
    step_count: int,
    barrier: Barrier,
    round_time: ctypes.c_double,
    results: "SimpleQueue[list[tuple[float, float]]]",
) -> None:
    """Put the steps of `name`, then report the start and end of each round's call."""
    client = rostrum.connect(space, node)
    for step in range(1, step_count + 1):
        client.put(name, b"x", step=step)
    intervals = []
    for _ in range(ROUND_COUNT):
        # The barrier releases the ranks one by one, so they start at a common time instead.
        if barrier.wait() == 0:
            round_time.value = time.monotonic() + ROUND_INTERVAL_SECONDS
        barrier.wait()
        time.sleep(max(0, round_time.value - time.monotonic()))
        start_time = time.monotonic()
        found_step = client.find_complete_step("field/*", barrier.parties, timeout=None)
        intervals.append((start_time, time.monotonic()))
        assert found_step == step_count
    results.put(intervals)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=8, racks=4)
    parser.add_argument("--ranks", type=int, default=600)
    parser.add_argument("--versions", type=int, default=1_000_200)
    arguments = parser.parse_args()
    with create_local_space(arguments, "--ram=512MB", "--max-copies=1000000") as space:
        space.start()
        barrier = multiprocessing.Barrier(arguments.ranks)
        results: SimpleQueue[list[tuple[float, float]]] = multiprocessing.SimpleQueue()
        round_time = multiprocessing.RawValue(ctypes.c_double)
        step_count = arguments.versions // arguments.ranks
        for rank in range(arguments.ranks):
            placement = space.path, f"n{rank % arguments.nodes}", f"field/{rank}"
            options = (*placement, step_count, barrier, round_time, results)
            multiprocessing.Process(target=run_rank, args=options, daemon=True).start()
        rank_intervals = [results.get() for _ in range(arguments.ranks)]
        for intervals in zip(*rank_intervals, strict=True):
            first_start = min(start for start, _ in intervals)
            spread = max(start for start, _ in intervals) - first_start
            label = f"ms per call; starts within {1e3 * spread:.0f} ms"
            report_values(label, (1e3 * (end - start) for start, end in intervals))


if __name__ == "__main__":
    main()

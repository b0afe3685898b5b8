"""Times small puts while large objects spill and are read back, beside a bare sync of the disk."""

import os
import statistics
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import rostrum
from local_space import create_argument_parser, create_local_space

PROBE_INTERVAL_SECONDS = 0.005
NAME_COUNT = 64
SMALL_SIZE = 20_000

Samples = list[tuple[float, float]]  # The start time and the duration of each call.


def time_small_puts(space_path: Path, stop_path: Path) -> Samples:
    """Put on a schedule, without waiting for earlier puts."""
    data = os.urandom(SMALL_SIZE)

    def time_put(name: str, start_time: float) -> tuple[float, float]:
        client.put(name, data)
        return start_time, time.monotonic() - start_time

    futures: list[Future[tuple[float, float]]] = []
    with rostrum.connect(space_path, "n0") as client, ThreadPoolExecutor(NAME_COUNT) as executor:
        start_time = time.monotonic()
        while not stop_path.exists():
            due_time = start_time + len(futures) * PROBE_INTERVAL_SECONDS
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(
                executor.submit(time_put, f"small/{len(futures) % NAME_COUNT}", due_time)
            )
    return [future.result() for future in futures]


def time_syncs(stop_path: Path) -> Samples:
    samples = []
    with stop_path.with_name("sync-probe").open("wb", buffering=0) as file:
        while not stop_path.exists():
            start_time = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            samples.append((start_time, time.monotonic() - start_time))
            time.sleep(4 * PROBE_INTERVAL_SECONDS)
    return samples


def put_backlog(space_path: Path, node_index: int, size: int, count: int, interval: float) -> None:
    data = os.urandom(size)
    with rostrum.connect(space_path, f"n{node_index}") as client:
        start_time = time.monotonic()
        for index in range(count):
            time.sleep(max(0, start_time + index * interval - time.monotonic()))
            client.put(f"field/{node_index}", data, timeout=120)


def drain_backlog(space_path: Path, node_index: int, count: int) -> None:
    with rostrum.connect(space_path, f"n{node_index}") as client:
        for version in range(1, count + 1):
            client.get(f"field/{node_index}", version, copy=False, timeout=120)
            client.retire(f"field/{node_index}", version)


def format_percentiles(samples: Samples, start_time: float, end_time: float) -> str:
    durations = [1000 * duration for start, duration in samples if start_time <= start < end_time]
    percentiles = statistics.quantiles(durations, n=100, method="inclusive")
    return f"{percentiles[49]:6.1f} {percentiles[89]:6.1f} {percentiles[98]:6.1f}"


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=3, racks=3)
    parser.add_argument("--ram", default="200MB")
    parser.add_argument("--size", type=int, default=30_000_000)
    parser.add_argument("--count", type=int, default=13, help="large objects per node")
    parser.add_argument("--interval", type=float, default=0.2, help="seconds between them")
    arguments = parser.parse_args()
    with (
        create_local_space(arguments, f"--ram={arguments.ram}", "--disk=4GB") as space,
        ProcessPoolExecutor(arguments.nodes + 2) as executor,
    ):
        space.start()
        space.run_command("stream", "create", "small", "--keep-last=2")
        stop_path = space.path.with_name("stop")
        puts = executor.submit(time_small_puts, space.path, stop_path)
        syncs = executor.submit(time_syncs, stop_path)
        times = [time.monotonic() + 1]
        try:
            time.sleep(4)
            for function, *function_arguments in [
                (put_backlog, arguments.size, arguments.count, arguments.interval),
                (drain_backlog, arguments.count),
            ]:
                times.append(time.monotonic())
                futures = [
                    executor.submit(function, space.path, index, *function_arguments)
                    for index in range(arguments.nodes)
                ]
                for future in futures:
                    future.result()
            times.append(time.monotonic())
        finally:
            stop_path.touch()
        print("phase   seconds  put p50, p90, p99 (ms)  sync p50, p90, p99 (ms)")
        for phase, start, end in zip(["steady", "spill", "drain"], times, times[1:], strict=False):
            print(
                f"{phase:<7} {end - start:7.1f} {format_percentiles(puts.result(), start, end)}   "
                f"{format_percentiles(syncs.result(), start, end)}"
            )


if __name__ == "__main__":
    main()

"""Measure how much staging slows a memory-bound kernel that runs on every core.

The kernel is `a = b + c` on arrays that exceed the caches. Idle and staging periods alternate. In
a staging period, 300 MB objects go to a subscriber at the given rate; this machine pays for the
producer, the consumer and both of their nodes. `rostrum` must be on the PATH.
"""

import argparse
import os
import statistics
import threading
import time

import numpy as np

import rostrum
from operations import start_space

OBJECT_BYTES = 300_000_000
KERNEL_ELEMENT_COUNT = 4_000_000
PERIOD_SECONDS = 5


def run_kernel(iteration_counts: list[int], index: int) -> None:
    a, b, c = np.ones((3, KERNEL_ELEMENT_COUNT))
    while True:
        np.add(b, c, out=a)
        iteration_counts[index] += 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=180e6, help="bytes per second")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    array = np.random.default_rng(0).random(OBJECT_BYTES // 8)
    iteration_counts = [0] * len(os.sched_getaffinity(0))

    with start_space(4 * OBJECT_BYTES) as space:
        producer = rostrum.connect(space, "n0")
        subscription = rostrum.connect(space, "n1").subscribe("memory/data", "group", copy=False)

        def measure_kernel_rate(object_count: int) -> float:
            start_time, start_count = time.monotonic(), sum(iteration_counts)
            for _ in range(object_count):
                producer.put("memory/data", array)
                producer.retire("memory/data", next(subscription).version)
            time.sleep(max(0, start_time + PERIOD_SECONDS - time.monotonic()))
            return (sum(iteration_counts) - start_count) / (time.monotonic() - start_time)

        for index in range(len(iteration_counts)):
            threading.Thread(target=run_kernel, args=(iteration_counts, index), daemon=True).start()
        measure_kernel_rate(1)
        object_count = round(arguments.rate * PERIOD_SECONDS / OBJECT_BYTES)
        slowdowns = [
            1 - measure_kernel_rate(object_count) / measure_kernel_rate(0)
            for _ in range(arguments.rounds)
        ]
    median = statistics.median(slowdowns)
    print(f"slowdown {median:.1%} ({min(slowdowns):.1%} to {max(slowdowns):.1%})")


if __name__ == "__main__":
    main()

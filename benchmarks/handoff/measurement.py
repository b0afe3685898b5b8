"""Measures one case on one system. It runs as the first process of new PID and network namespaces.

Usage: python -m handoff.measurement SYSTEM CASE DIRECTORY
"""

import dataclasses
import importlib
import json
import multiprocessing
import multiprocessing.connection
import os
import socket
import sys
import time
from multiprocessing.connection import Connection
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Barrier, Semaphore
from pathlib import Path

import numpy as np
import psutil

from handoff import payload
from handoff.cases import CASES, Case
from handoff.systems import Setup

# Unconsumed objects per saturated pair.
WINDOW_SIZE = 2
# Lets every process go to sleep before a put, as it would between the steps of a simulation.
IDLE_SECONDS = 0.002


@dataclasses.dataclass
class Pair:
    """What a producer and its consumer share. The barrier spans all pairs."""

    system: str
    case: Case
    setup: Setup
    index: int
    barrier: Barrier
    due_time: Synchronized
    released: Semaphore

    def list_bursts(self) -> list[range]:
        """Return the indexes of the objects in each period of activity."""
        warmup_count, total_count = self.case.warmup_count, self.case.total_count
        if self.case.is_saturated:
            return [range(warmup_count), range(warmup_count, total_count)]
        return [range(index, index + 1) for index in range(total_count)]


def get_cpu_seconds() -> float:
    """Return the CPU time of every process in the PID namespace."""
    return sum(sum(process.cpu_times()[:4]) for process in psutil.process_iter())


def run_producer(pair: Pair, pipe: Connection, results: Connection) -> None:
    system = importlib.import_module(f"handoff.systems.{pair.system}")
    producer = system.Producer(pair.setup, pair.index, pipe)
    array = payload.create_array(pair.case.object_bytes, pair.index)
    start_times = []
    start_cpu_seconds = 0.0
    for burst in pair.list_bursts():
        payload.stamp_array(array, burst.start)
        pair.barrier.wait()
        if pair.index == 0:
            if burst.start == pair.case.warmup_count:
                start_cpu_seconds = get_cpu_seconds()
            period = pair.case.period_seconds if burst.start >= pair.case.warmup_count else 0
            pair.due_time.value = max(
                pair.due_time.value + period, time.monotonic() + IDLE_SECONDS * pair.case.pair_count
            )
        pair.barrier.wait()
        time.sleep(max(0, pair.due_time.value - time.monotonic()))
        for index in burst:
            if index != burst.start:
                payload.stamp_array(array, index)
            if index - WINDOW_SIZE in burst:
                pair.released.acquire()
                producer.discard(index - WINDOW_SIZE)
            # In an aligned burst, waiting for a core that another put occupies counts too.
            is_aligned = pair.case.pair_count > 1 and index == burst.start
            start_times.append(pair.due_time.value if is_aligned else time.monotonic())
            producer.put(index, array)
        pair.barrier.wait()
        for index in burst[-WINDOW_SIZE:]:
            pair.released.acquire()
            producer.discard(index)
    pair.barrier.wait()
    results.send((start_times, get_cpu_seconds() - start_cpu_seconds if pair.index == 0 else 0))
    results.recv()  # Blocks until the namespace ends.


def run_consumer(pair: Pair, pipe: Connection, results: Connection) -> None:
    system = importlib.import_module(f"handoff.systems.{pair.system}")
    verifier = payload.Verifier(pair.case.object_bytes, pair.index)
    consumer = system.Consumer(pair.setup, pair.index, pipe)
    end_times = []
    verification_seconds = 0.0
    for burst in pair.list_bursts():
        pair.barrier.wait()
        pair.barrier.wait()
        for index in burst:
            array = consumer.receive(index)
            end_times.append(time.monotonic())
            verifier.check_stamps(array, index)
            if index == burst[-1]:
                pair.barrier.wait()  # The full check must not compete with another hand-off.
                start_seconds = time.thread_time()
                verifier.check_every_byte(array, index)
                if index >= pair.case.warmup_count:
                    verification_seconds += time.thread_time() - start_seconds
            del array
            consumer.release(index)
            pair.released.release()
    pair.barrier.wait()
    results.send((end_times, -verification_seconds))
    results.recv()  # Blocks until the namespace ends.


def run_pairs(system: str, case: Case, setup: Setup) -> list[tuple[list[float], float]]:
    """Return each process's times and its term of the CPU time, producers at even indexes."""
    context = multiprocessing.get_context("spawn")
    barrier, due_time = context.Barrier(2 * case.pair_count), context.Value("d")
    pairs = [
        Pair(system, case, setup, index, barrier, due_time, context.Semaphore(0))
        for index in range(case.pair_count)
    ]
    result_pipes = []
    for pair in pairs:
        for target, pipe in zip((run_producer, run_consumer), context.Pipe(), strict=True):
            parent_end, child_end = context.Pipe()
            context.Process(target=target, args=(pair, pipe, child_end), daemon=True).start()
            child_end.close()
            result_pipes.append(parent_end)
    results = {}
    while len(results) < len(result_pipes):
        for pipe in multiprocessing.connection.wait(result_pipes):
            results[pipe] = pipe.recv()  # Raises EOFError if the process has failed.
    return [results[pipe] for pipe in result_pipes]


def summarize_results(case: Case, results: list[tuple[list[float], float]]) -> dict[str, float]:
    times = np.array([process_times[case.warmup_count :] for process_times, _ in results])
    start_times, end_times = times[0::2], times[1::2]
    delivered_gigabytes = end_times.size * case.object_bytes / 1e9
    summary = {"cpu_s_per_gb": sum(seconds for _, seconds in results) / delivered_gigabytes}
    if case.is_saturated:
        return {"gb_per_s": delivered_gigabytes / (end_times.max() - start_times.min())} | summary
    p50, p99 = np.percentile(1000 * (end_times - start_times), [50, 99])
    return {"p50_ms": p50, "p99_ms": p99} | summary


def main() -> None:
    system, case_name, directory = sys.argv[1:]
    if os.getpid() != 1 or not all(
        name == "lo" or not status.isup for name, status in psutil.net_if_stats().items()
    ):
        sys.exit("a measurement needs its own PID and network namespaces; run python -m handoff")
    socket.sethostname("localhost")
    case = CASES[case_name]
    setup = Setup(Path(directory), case.pair_count, case.object_bytes)
    module = importlib.import_module(f"handoff.systems.{system}")
    if hasattr(module, "start_servers"):
        module.start_servers(setup)
    summary = summarize_results(case, run_pairs(system, case, setup))
    (setup.directory / "summary.json").write_text(json.dumps(summary))
    os._exit(0)  # The kernel ends every other process of the namespace.


if __name__ == "__main__":
    main()

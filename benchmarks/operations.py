"""Time every client operation on a local space of five nodes, and print a Markdown table.

Each figure is the median in milliseconds. `rostrum` must be on the PATH.
"""

import argparse
import contextlib
import itertools
import math
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

import rostrum

LOCAL_NODES = [f"n{index}" for index in range(5)]  # As `rostrum up --nodes` names them.
# Yields the name and the median time of each operation.
Timings = Iterator[tuple[str, float]]


def run_cli(space: Path, *arguments: object) -> None:
    command = ["rostrum", *map(str, arguments), "--space", space]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@contextlib.contextmanager
def start_space(ram_bytes: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory:
        space = Path(directory, "space")
        sizes = "--ram", ram_bytes, "--disk", ram_bytes
        run_cli(space, "up", "--nodes", len(LOCAL_NODES), "--tolerated-failures", 2, *sizes)
        try:
            with rostrum.connect(space) as client:
                client.create_stream("memory", tolerated_failures=1)
                client.create_stream("disk", tolerated_failures=1, durability="disk")
            yield space
        finally:
            run_cli(space, "down", "--discard")


class OperationTimer:
    def __init__(self, space: Path, object_bytes: int) -> None:
        self.space = space
        self.clients = {node: rostrum.connect(space, node) for node in LOCAL_NODES}
        self.client = self.clients["n0"]
        self.tcp_client = rostrum.connect(space, "n0", shared_memory=False)
        side = math.isqrt(object_bytes // 4)
        self.array = np.random.default_rng(0).integers(2**32, size=(side, side), dtype=np.uint32)
        self.repeat_count = min(51, 3 + 1_000_000_000 // object_bytes)

    def time_calls(
        self, function: Callable[[], Any], finish: Callable[[Any], object] = lambda _: None
    ) -> float:
        """Return the median time of `function`. `finish` gets each result, outside the timing."""
        times = []
        for _ in range(self.repeat_count):
            start_time = time.perf_counter()
            result = function()
            times.append(1000 * (time.perf_counter() - start_time))
            finish(result)
            del result
        return statistics.median(times)

    def retire_latest(self, name: str) -> None:
        self.client.retire(name, self.client.stat(name).version)

    def check_object(self, received: rostrum.Object) -> None:
        if not np.array_equal(received.data, self.array):
            raise ValueError(f"version {received.version} of {received.name} has wrong elements")

    def time_put(self, put: Callable[[str], Any], name: str = "memory/put") -> float:
        def finish(result: Any) -> None:
            if isinstance(result, rostrum.PutFuture):
                result.result()
            self.retire_latest(name)

        return self.time_calls(partial(put, name), finish)

    def commit_allocation(self, name: str) -> None:
        with self.client.allocate(name, self.array.shape, self.array.dtype):
            pass

    def time_puts(self) -> Timings:
        array, put = self.array, self.client.put
        side = round(array.size ** (1 / 3) - 0.5)
        payloads = {
            "put": array,
            "put of 100 named arrays": dict(
                zip(map(str, range(100)), np.array_split(array, 100), strict=True)
            ),
            "put of a transposed matrix": array.T,
            "put of a Fortran-order cube": array.reshape(-1)[: side**3].reshape(side, side, side).T,
        }
        for operation, payload in payloads.items():
            yield operation, self.time_put(partial(put, data=payload))
        yield (
            "put_async, until it returns",
            self.time_put(partial(self.client.put_async, data=array)),
        )
        yield "allocate and commit", self.time_put(self.commit_allocation)
        yield "put, two tolerated failures", self.time_put(partial(put, data=array), "default/put")
        yield 'put, durability="disk"', self.time_put(partial(put, data=array), "disk/put")
        yield "put, no local node", self.time_put(partial(self.tcp_client.put, data=array))

    def time_gets(self) -> Timings:
        name = "memory/get"
        self.client.put(name, self.array)
        gets = {
            "get, view": partial(self.client.get, name, copy=False),
            "get, copy": partial(self.client.get, name),
            "get, out": partial(self.client.get, name, out=np.ones_like(self.array)),
            "get, no local node": partial(self.tcp_client.get, name),
        }
        for operation, get in gets.items():
            yield operation, self.time_calls(get, self.check_object)

        readers = []

        def publish_version(received: rostrum.Object | None = None) -> None:
            if received is not None:
                self.check_object(received)
            self.retire_latest(name)
            holders = {replica.node for replica in self.client.put(name, self.array).replicas}
            readers.append(self.clients[min(self.clients.keys() - holders)])

        publish_version()
        fetch = self.time_calls(lambda: readers.pop().get(name, copy=False), publish_version)
        yield "get, view, from another node", fetch
        self.retire_latest(name)

    def time_commands(self) -> Timings:
        path = self.space.with_name("file")
        self.array.tofile(path)
        put = self.time_put(lambda name: run_cli(self.space, "put", name, path, "--node", "n0"))
        yield "`rostrum put` of a cached file", put
        self.client.put("memory/file", memoryview(self.array).cast("B"))
        get = partial(run_cli, self.space, "get", "memory/file", "-o", path, "--node", "n0")
        yield "`rostrum get` to a file", self.time_calls(get, lambda _: path.unlink())
        self.retire_latest("memory/file")

    def time_metadata(self) -> Timings:
        client = self.client
        for index in range(1000):
            client.put_async(f"memory/names/{index}", b"")
        for _ in range(self.repeat_count):
            client.put("memory/small", self.array)
        versions = itertools.count(1)
        yield "connect", self.time_calls(partial(rostrum.connect, self.space, "n0"))
        yield "stat", self.time_calls(partial(client.stat, "memory/small"))
        yield "ack", self.time_calls(lambda: client.ack("memory/small", next(versions), "group"))
        yield "subscribe", self.time_calls(partial(client.subscribe, "memory/none/*", "group"))
        yield "list of 1,000 names", self.time_calls(lambda: list(client.list("memory/names/*")))

    def time_small_put_under_load(self) -> Timings:
        is_done = threading.Event()

        def put_repeatedly() -> None:
            while not is_done.is_set():
                self.client.retire(
                    "memory/load", self.client.put("memory/load", self.array).version
                )

        thread = threading.Thread(target=put_repeatedly)
        thread.start()
        put = partial(self.client.put, "memory/tiny", bytes(100))
        milliseconds = self.time_calls(put, lambda _: time.sleep(0.005))
        is_done.set()
        thread.join()
        yield "put of 100 bytes beside puts of this size", milliseconds

    def time_data_operations(self) -> Timings:
        copy = partial(np.copyto, np.ones_like(self.array), self.array)
        yield "for scale: `numpy.copyto`", self.time_calls(copy)
        del copy
        yield from self.time_puts()
        yield from self.time_gets()
        yield from self.time_commands()
        yield from self.time_small_put_under_load()


def print_table(headings: list[str], columns: list[dict[str, float]]) -> None:
    print("| Operation |", " | ".join(headings), "|")
    print("| --- |" + " ---: |" * len(headings))
    for operation in columns[0]:
        cells = [f"{float(f'{column[operation]:.2g}'):g}" for column in columns]
        print(f"| {operation} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", type=float, default=[100, 1e6, 30e6, 300e6, 4e9])
    sizes = [int(size) for size in parser.parse_args().sizes]
    with start_space(int(2.5 * max(sizes)) + 200_000_000) as space:
        columns = [dict(OperationTimer(space, size).time_data_operations()) for size in sizes]
        print_table([f"{size:,} B" for size in sizes], columns)
        print_table(["ms"], [dict(OperationTimer(space, 100).time_metadata())])


if __name__ == "__main__":
    main()

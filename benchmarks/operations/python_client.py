"""Times the Python client. operations_benchmark.cc times the same operations from C++."""

import itertools
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

import rostrum
from operations.workload import LOCAL_NODES, Timings, Workload, retire_latest


class PythonTimer:
    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.array = workload.array
        self.time_calls = workload.time_calls
        self.clients = {node: rostrum.connect(workload.space, node) for node in LOCAL_NODES}
        self.client = self.clients["n0"]
        self.tcp_client = rostrum.connect(workload.space, "n0", shared_memory=False)

    def check_object(self, received: rostrum.Object) -> None:
        if not all(map(np.array_equal, received.data, self.array)):
            raise ValueError(f"version {received.version} of {received.name} has wrong elements")

    def time_put(self, put: Callable[[str], Any], name: str = "memory/put") -> float:
        def finish(result: Any) -> None:
            if isinstance(result, rostrum.PutFuture):
                result.result()
            retire_latest(self.client, name)

        return self.time_calls(partial(put, name), finish)

    def commit_allocation(self, name: str) -> None:
        with self.client.allocate(name, self.array.shape, self.array.dtype):
            pass

    def time_puts(self) -> Timings:
        array, put = self.array, self.client.put
        elements = array.reshape(-1)
        side = int(array.size ** (1 / 3))
        payloads = {
            "put": array,
            "put of 100 named arrays": dict(
                zip(map(str, range(100)), np.array_split(elements, 100), strict=True)
            ),
            "put of reversed rows": array[:, ::-1],
            "put of a transposed matrix": array.T,
            "put of a Fortran-order cube": elements[: side**3].reshape(side, side, side).T,
        }
        for operation, payload in payloads.items():
            yield operation, self.time_put(partial(put, data=payload))
        put_async = partial(self.client.put_async, data=array)
        yield "put_async, until it returns", self.time_put(put_async)
        yield "allocate and commit", self.time_put(self.commit_allocation)
        yield "put, two tolerated failures", self.time_put(partial(put, data=array), "default/put")
        yield "put, disk durability", self.time_put(partial(put, data=array), "disk/put")
        yield "put, no local node", self.time_put(partial(self.tcp_client.put, data=array))

    def time_gets(self) -> Timings:
        name = "memory/get"
        self.client.put(name, self.array)
        subscribe = partial(self.client.subscribe, name, start="latest", copy=False)
        gets = {
            "get, view": partial(self.client.get, name, copy=False),
            "get, copy": partial(self.client.get, name),
            "get, out": partial(self.client.get, name, out=np.ones_like(self.array)),
            "get, no local node": partial(self.tcp_client.get, name),
            "subscribe, until the first view": lambda: next(subscribe()).object,
        }
        for operation, get in gets.items():
            yield operation, self.time_calls(get, self.check_object)

        readers = []

        def publish_version(received: rostrum.Object | None = None) -> None:
            if received is not None:
                self.check_object(received)
            retire_latest(self.client, name)
            holders = {replica.node for replica in self.client.put(name, self.array).replicas}
            readers.append(self.clients[min(self.clients.keys() - holders)])

        publish_version()
        fetch = self.time_calls(lambda: readers.pop().get(name, copy=False), publish_version)
        yield "get, view, from another node", fetch
        retire_latest(self.client, name)

    def time_small_put_under_load(self) -> Timings:
        is_done = threading.Event()

        def put_repeatedly() -> None:
            while not is_done.is_set():
                self.client.put("memory/load", self.array)
                retire_latest(self.client, "memory/load")

        thread = threading.Thread(target=put_repeatedly)
        thread.start()
        put = partial(self.client.put, "memory/tiny", bytes(100))
        small_workload = Workload(self.workload.space, 100)
        milliseconds = small_workload.time_calls(put, lambda _: time.sleep(0.005))
        is_done.set()
        thread.join()
        yield "put of 100 bytes beside puts of this size", milliseconds

    def time_data_operations(self) -> Timings:
        yield from self.time_puts()
        yield from self.time_gets()
        yield from self.time_small_put_under_load()

    def time_metadata(self) -> Timings:
        client = self.client
        versions = itertools.count(1)
        yield "connect", self.time_calls(partial(rostrum.connect, self.workload.space, "n0"))
        yield "stat", self.time_calls(partial(client.stat, "memory/small"))
        yield "ack", self.time_calls(lambda: client.ack("memory/small", next(versions), "python"))
        yield "subscribe", self.time_calls(partial(client.subscribe, "memory/none/*", "group"))
        yield "list of 1,000 names", self.time_calls(lambda: list(client.list("names/*")))

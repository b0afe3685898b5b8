"""Raw TCP between the two arrays, in parallel: no staging, replica, record or checksum."""

import os
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from handoff.systems import Array, BaseConsumer, BaseProducer, Endpoint, Setup

MIN_BYTES_PER_CONNECTION = 2_000_000


def choose_connection_count(setup: Setup) -> int:
    """Give each end of each connection a core."""
    core_count = len(os.sched_getaffinity(0)) // (2 * setup.pair_count)
    return max(1, min(core_count, 8, setup.object_bytes // MIN_BYTES_PER_CONNECTION))


class TcpEndpoint(Endpoint):
    def set_connections(self, connections: list[socket.socket]) -> None:
        self.connections = connections
        self.threads = ThreadPoolExecutor(len(connections))
        for connection in connections:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def transfer(self, array: Array, function: Callable[[socket.socket, Array], None]) -> None:
        if len(self.connections) == 1:
            function(self.connections[0], array)
        else:
            list(
                self.threads.map(
                    function, self.connections, np.array_split(array, len(self.connections))
                )
            )


class Producer(TcpEndpoint, BaseProducer):
    def connect(self) -> None:
        address = self.pipe.recv()
        connection_count = choose_connection_count(self.setup)
        self.set_connections([socket.create_connection(address) for _ in range(connection_count)])

    def put(self, index: int, array: Array) -> None:
        self.transfer(array, socket.socket.sendall)


def receive_all(connection: socket.socket, array: Array) -> None:
    buffer = memoryview(array).cast("B")
    while buffer:
        byte_count = connection.recv_into(buffer, 0, socket.MSG_WAITALL)
        if byte_count == 0:
            raise ConnectionError("the producer closed the connection")
        buffer = buffer[byte_count:]


class Consumer(TcpEndpoint, BaseConsumer):
    def connect(self) -> None:
        self.array = self.allocate_array()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.pipe.send(listener.getsockname())
            self.set_connections(
                [listener.accept()[0] for _ in range(choose_connection_count(self.setup))]
            )

    def receive(self, index: int) -> Array:
        self.transfer(self.array, receive_all)
        return self.array

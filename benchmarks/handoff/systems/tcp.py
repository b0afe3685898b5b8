"""Raw TCP between the two arrays, on parallel streams: no staging, replica, record or checksum."""

import os
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from handoff.systems import Array, BaseConsumer, BaseProducer, Endpoint, Setup

MIN_BYTES_PER_STREAM = 2_000_000


def choose_stream_count(setup: Setup) -> int:
    """Give each end of each stream a core."""
    core_count = len(os.sched_getaffinity(0)) // (2 * setup.pair_count)
    return max(1, min(core_count, 8, setup.object_bytes // MIN_BYTES_PER_STREAM))


class TcpEndpoint(Endpoint):
    def set_streams(self, streams: list[socket.socket]) -> None:
        self.streams = streams
        self.threads = ThreadPoolExecutor(len(streams))
        for stream in streams:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def transfer(self, array: Array, function: Callable[[socket.socket, Array], None]) -> None:
        if len(self.streams) == 1:
            function(self.streams[0], array)
        else:
            list(self.threads.map(function, self.streams, np.array_split(array, len(self.streams))))


class Producer(TcpEndpoint, BaseProducer):
    def connect(self) -> None:
        address = self.pipe.recv()
        stream_count = choose_stream_count(self.setup)
        self.set_streams([socket.create_connection(address) for _ in range(stream_count)])

    def put(self, index: int, array: Array) -> None:
        self.transfer(array, socket.socket.sendall)


def receive_all(stream: socket.socket, array: Array) -> None:
    buffer = memoryview(array).cast("B")
    while buffer:
        byte_count = stream.recv_into(buffer, 0, socket.MSG_WAITALL)
        if byte_count == 0:
            raise ConnectionError("the producer closed the stream")
        buffer = buffer[byte_count:]


class Consumer(TcpEndpoint, BaseConsumer):
    def connect(self) -> None:
        self.array = self.allocate_array()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.pipe.send(listener.getsockname())
            self.set_streams([listener.accept()[0] for _ in range(choose_stream_count(self.setup))])

    def receive(self, index: int) -> Array:
        self.transfer(self.array, receive_all)
        return self.array

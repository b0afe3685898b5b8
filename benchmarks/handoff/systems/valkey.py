"""One Valkey primary and replica per pair. A put waits for the replica, which serves gets."""

import contextlib
import subprocess
import time

import redis

from handoff.systems import Array, BaseConsumer, BaseProducer, Setup

PRIMARY_BASE_PORT = 7000
REPLICA_BASE_PORT = 7500
VALUE_BYTES = 1_000_000


def start_server(setup: Setup, port: int, *options: str) -> None:
    command = ["valkey-server", "--port", str(port), "--bind", "127.0.0.1", "--save", ""]
    command += ["--dbfilename", f"{port}.rdb", "--repl-diskless-sync-delay", "0"]
    command += ["--client-output-buffer-limit", "replica 0 0 0", *options]
    subprocess.Popen(command, cwd=setup.directory)


def start_servers(setup: Setup) -> None:
    for pair_index in range(setup.pair_count):
        primary_port = PRIMARY_BASE_PORT + pair_index
        start_server(setup, primary_port)
        start_server(
            setup, REPLICA_BASE_PORT + pair_index, "--replicaof", "127.0.0.1", str(primary_port)
        )
    for pair_index in range(setup.pair_count):
        primary = redis.Redis("127.0.0.1", PRIMARY_BASE_PORT + pair_index)
        while True:
            with contextlib.suppress(redis.ConnectionError):
                if primary.set("ready", 1) and primary.wait(1, 100) == 1:
                    break
            time.sleep(0.05)


def list_values(index: int, array: Array) -> dict[str, memoryview]:
    data = memoryview(array).cast("B")
    offsets = range(0, len(data), VALUE_BYTES)
    return {f"{index}/{offset}": data[offset : offset + VALUE_BYTES] for offset in offsets}


class Producer(BaseProducer):
    def connect(self) -> None:
        self.primary = redis.Redis("127.0.0.1", PRIMARY_BASE_PORT + self.pair_index)
        self.keys = {}

    def put(self, index: int, array: Array) -> None:
        values = list_values(index, array)
        self.keys[index] = list(values)
        pipeline = self.primary.pipeline(transaction=False)
        for key, value in values.items():
            pipeline.set(key, value)
        pipeline.wait(1, 0).execute()
        self.pipe.send_bytes(b"")

    def discard(self, index: int) -> None:
        self.primary.delete(*self.keys.pop(index))


class Consumer(BaseConsumer):
    def connect(self) -> None:
        self.replica = redis.Redis("127.0.0.1", REPLICA_BASE_PORT + self.pair_index)
        self.array = self.allocate_array()

    def receive(self, index: int) -> Array:
        self.pipe.recv_bytes()
        for key, destination in list_values(index, self.array).items():
            destination[:] = self.replica.get(key)
        return self.array

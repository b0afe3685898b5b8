"""Mooncake Store over TCP. A put keeps one copy, in the producer's own segment."""

import os
import socket
import subprocess
import time

from mooncake.store import MooncakeDistributedStore, ReplicateConfig

from handoff.systems import Array, BaseConsumer, BaseProducer, Setup

MASTER_PORT = 50051
LOCAL_BUFFER_BYTES = 16 << 20

SETTINGS = {
    "MC_STORE_MEMCPY": "1",
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_LANES_PER_PEER": "8",
    "MC_NUM_TCP_IO_THREADS": "8",
    "MC_TCP_SLICE_SIZE": str(1 << 20),
}
os.environ.update(SETTINGS | os.environ)


def start_servers(setup: Setup) -> None:
    addresses = ["--rpc_address=127.0.0.1", "--metrics_host=127.0.0.1"]
    master = subprocess.Popen(["mooncake_master", f"--rpc_port={MASTER_PORT}", *addresses])
    while master.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", MASTER_PORT)) == 0:
                return
        time.sleep(0.05)
    raise RuntimeError(f"mooncake_master exited with code {master.returncode}")


def check_result(operation: str, result: int) -> None:
    if result < 0:
        raise RuntimeError(f"Mooncake's {operation} returned {result}")


def open_store(segment_bytes: int) -> MooncakeDistributedStore:
    store = MooncakeDistributedStore()
    master = f"127.0.0.1:{MASTER_PORT}"
    arguments = "127.0.0.1", "P2PHANDSHAKE", segment_bytes, LOCAL_BUFFER_BYTES, "tcp", "", master
    check_result("setup", store.setup(*arguments))
    return store


class Producer(BaseProducer):
    def connect(self) -> None:
        self.store = open_store(self.setup.store_bytes // self.setup.pair_count)
        self.config = ReplicateConfig()
        self.config.preferred_segment = self.store.get_hostname()

    def put(self, index: int, array: Array) -> None:
        memory = array.ctypes.data, array.nbytes
        if index == 0:
            check_result("register_buffer", self.store.register_buffer(*memory))
        key = f"{self.pair_index}/{index}"
        check_result("put_from", self.store.put_from(key, *memory, self.config))
        self.pipe.send(key)

    def discard(self, index: int) -> None:
        check_result("remove", self.store.remove(f"{self.pair_index}/{index}", force=True))


class Consumer(BaseConsumer):
    def connect(self) -> None:
        self.store = open_store(0)
        self.array = self.allocate_array()
        self.memory = self.array.ctypes.data, self.array.nbytes
        check_result("register_buffer", self.store.register_buffer(*self.memory))

    def receive(self, index: int) -> Array:
        check_result("get_into", self.store.get_into(self.pipe.recv(), *self.memory))
        return self.array

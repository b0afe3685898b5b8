"""Estimates the limit of each operation by timing only the work that it cannot avoid."""

import mmap
import os
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from operations.programs import CppTimer
from operations.workload import Workload

MIB = 1 << 20
DISK_BLOCK_BYTES = 4096
MAX_STREAM_COUNT = 8


class CachedTcpStream:
    """Moves `size` bytes from one cached block to another, without a copy on the sending side."""

    def __init__(self, size: int) -> None:
        self.block_sizes = [min(MIB, size - offset) for offset in range(0, size, MIB)]
        self.buffer = bytearray(os.urandom(MIB))
        self.file = os.fdopen(os.open("/dev/shm", os.O_RDWR | os.O_TMPFILE), "wb", buffering=0)
        self.file.write(self.buffer)
        with socket.socket() as listener:
            self.receiver = socket.socket()
            for endpoint in listener, self.receiver:
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            listener.bind(("127.0.0.1", 0))
            listener.listen()
            self.receiver.connect(listener.getsockname())
            self.sender = listener.accept()[0]

    def send_blocks(self) -> None:
        for block_size in self.block_sizes:
            unsent_size = block_size
            while unsent_size > 0:
                unsent_size -= os.sendfile(self.sender.fileno(), self.file.fileno(), 0, unsent_size)

    def receive_blocks(self) -> None:
        for block_size in self.block_sizes:
            self.receiver.recv_into(self.buffer, block_size, socket.MSG_WAITALL)


def time_tcp_transfer(workload: Workload) -> float:
    size = workload.array.nbytes
    stream_count = max(1, min(MAX_STREAM_COUNT, size // (2 * MIB)))
    streams = [CachedTcpStream(size // stream_count) for _ in range(stream_count)]
    tasks = [task for stream in streams for task in (stream.send_blocks, stream.receive_blocks)]

    def run_tasks() -> None:
        futures = [threads.submit(task) for task in tasks[:-1]]
        tasks[-1]()
        for future in futures:
            future.result()

    with ThreadPoolExecutor(len(tasks)) as threads:
        return workload.time_calls(run_tasks)


def time_cached_write(workload: Workload) -> float:
    def write_file() -> None:
        with workload.file_path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, workload.array.nbytes)
            file.write(workload.array)

    return workload.time_calls(write_file, lambda _: workload.file_path.unlink())


def time_synced_writes(workload: Workload, file_count: int) -> float:
    """Return the time to write the array's size to each of `file_count` new files, and sync it."""
    size = -(-workload.array.nbytes // DISK_BLOCK_BYTES) * DISK_BLOCK_BYTES
    block = memoryview(mmap.mmap(-1, 8 * MIB))
    block[:] = os.urandom(len(block))

    def write_file(_: int) -> int:
        descriptor = os.open(workload.space.parent, os.O_WRONLY | os.O_TMPFILE | os.O_DIRECT)
        os.posix_fallocate(descriptor, 0, size)
        for offset in range(0, size, len(block)):
            os.write(descriptor, block[: size - offset])
        os.fdatasync(descriptor)
        return descriptor

    with ThreadPoolExecutor(file_count) as threads:
        return workload.time_calls(
            lambda: list(threads.map(write_file, range(file_count))),
            lambda descriptors: list(map(os.close, descriptors)),
        )


def time_log_sync(workload: Workload) -> float:
    descriptor = os.open(workload.space.parent, os.O_WRONLY | os.O_TMPFILE | os.O_DSYNC)
    milliseconds = workload.time_calls(partial(os.pwrite, descriptor, bytes(DISK_BLOCK_BYTES), 0))
    os.close(descriptor)
    return milliseconds


def measure_metadata_limits(workload: Workload) -> dict[str, float]:
    small_workload = Workload(workload.space, 100)
    # From the client to its node, to the shard's leader, to a follower, and back.
    lookup = 6 * time_tcp_transfer(small_workload)
    return {
        "stat": lookup,
        "ack": lookup + time_log_sync(small_workload),
        "subscribe": lookup,
        "start of a process": small_workload.time_calls(partial(subprocess.run, "true")),
    }


def measure_data_limits(workload: Workload) -> dict[str, float]:
    fixed_costs = measure_metadata_limits(workload)
    lookup, commit = fixed_costs["stat"], fixed_costs["ack"]
    memory_passes = dict(CppTimer(workload).run_benchmark("--memory"))
    read, copy = memory_passes["read"], memory_passes["copy"]
    transfer = time_tcp_transfer(workload)
    plain_puts = [
        "put",
        "put of 100 named arrays",
        "put of reversed rows",
        "put of a transposed matrix",
        "put of a Fortran-order cube",
        "allocate and commit",
        # Their two transfers can overlap.
        "put, two tolerated failures",
        "put, no local node",
    ]
    return dict.fromkeys(plain_puts, transfer + commit) | {
        "put_async, until it returns": copy,
        "put, disk durability": time_synced_writes(workload, 2) + commit,
        "get, view": lookup + read,
        "get, copy": lookup + copy,
        "get, out": lookup + copy,
        "get, no local node": lookup + transfer,
        "subscribe, until the first view": lookup + read,
        "get, view, from another node": lookup + transfer,
        "get to a file": lookup + time_cached_write(workload),
        "put of 100 bytes beside puts of this size": commit,
    }

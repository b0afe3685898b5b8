"""Estimates the limit of each operation by timing only the work that it cannot avoid."""

import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from operations.programs import read_timings
from operations.workload import Workload

MIB = 1 << 20
DISK_BLOCK_BYTES = 4096


def time_primitives(workload: Workload) -> dict[str, float]:
    return dict(read_timings("limits_benchmark", workload.array.nbytes, workload.repeat_count))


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
    lookup = 6 * time_primitives(small_workload)["transfer"]
    return {
        "stat": lookup,
        "ack": lookup + time_log_sync(small_workload),
        "subscribe": lookup,
        "start of a process": small_workload.time_calls(partial(subprocess.run, "true")),
    }


def measure_data_limits(workload: Workload) -> dict[str, float]:
    fixed_costs = measure_metadata_limits(workload)
    lookup, commit = fixed_costs["stat"], fixed_costs["ack"]
    primitives = time_primitives(workload)
    read, copy, transfer = primitives["read"], primitives["copy"], primitives["transfer"]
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

"""Fills and measures the storage of a space, and simulates the seek time of hard disks."""

import time

import rostrum
from disk_faults import build_library

KIB = 1024
MIB = 1024 * KIB

# Serializes the reads of spill files, at $SPILL_READS_PER_SECOND.
SEEK_TIME_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof(path) - 1) > 0 && strstr(path, "/spill/")) {
    pthread_mutex_lock(&mutex);
    usleep(1000000 / atoi(getenv("SPILL_READS_PER_SECOND")));
    pthread_mutex_unlock(&mutex);
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""
LABEL_NAMES = [f"label/{index}" for index in range(200)]
LABEL_BATCHES_PER_NODE = 50
LABEL_SIZE = 400


def put_batch(client, names, data, timeout=2):
    """Put `data` under each name concurrently. Return the commit count and the errors."""
    futures, errors = [], []
    for name in names:
        try:
            futures.append(client.put_async(name, data, timeout=timeout))
        except rostrum.Error as error:
            errors.append(error)
    for future in futures:
        try:
            future.result()
        except rostrum.Error as error:
            errors.append(error)
    return len(names) - len(errors), errors


def fill_space(client, names, size, refusal_seconds=3):
    """Repeat put_batch until only backpressure has followed for `refusal_seconds`.

    Return the commit count and the last BackpressureError.
    """
    total_count = 0
    progress_time = time.monotonic()
    while True:
        commit_count, errors = put_batch(client, names, bytes(size))
        total_count += commit_count
        refusals = [error for error in errors if isinstance(error, rostrum.BackpressureError)]
        if commit_count > 0 or not refusals:
            progress_time = time.monotonic()
        elif time.monotonic() - progress_time >= refusal_seconds:
            return total_count, refusals[-1]


def stop_and_resume_space(cluster):
    cluster.run_cli("down")
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * len(cluster.nodes)
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()


def wait_until_protected(cluster):
    return cluster.wait_for_status(lambda status: status["survivable_failures"] == 1, 90)


def wait_for_repair(cluster, stall_seconds=20):
    """Return the status once nothing is under-protected, or repair has stalled for that long."""
    min_count = float("inf")
    progress_time = time.monotonic()
    while True:
        status = cluster.wait_for_complete_status(lambda _: True)
        count = status["versions"]["under_protected"]
        if count < min_count:
            min_count, progress_time = count, time.monotonic()
        if count == 0 or time.monotonic() - progress_time > stall_seconds:
            return status
        time.sleep(0.5)


def check_repair_after_failure(cluster, node):
    """Kill `node`, and assert that the survivors restore the protection of every version."""
    before = wait_until_protected(cluster)
    node.kill()
    node.wait_for_state("dead")
    versions = wait_for_repair(cluster)["versions"]
    assert versions["under_protected"] == 0, (
        f"repair has no capacity for {versions['under_protected']} of {versions['live']} versions "
        f"after one failure; before it, status had survivable_failures=1, and "
        f"{before['used_capacity_bytes']} of {before['usable_capacity_bytes']} usable bytes used"
    )


def start_with_spilled_labels(create_cluster, reads_per_second):
    """Return three nodes with 150 versions of each of LABEL_NAMES, nearly all only on disk."""
    cluster = create_cluster(3, rack_count=3, ram="32MiB", disk="1GiB")
    library = build_library(cluster.directory, "seek_time_library", SEEK_TIME_LIBRARY_SOURCE)
    rate = f"SPILL_READS_PER_SECOND={reads_per_second}"
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", rate]
    cluster.start()
    clients = [node.connect() for node in cluster.nodes]
    for client in clients * LABEL_BATCHES_PER_NODE:
        assert put_batch(client, LABEL_NAMES, bytes(LABEL_SIZE), timeout=60)[1] == []
    for client in clients * 60:  # Later objects evict the small ones from RAM.
        client.put("snapshot/0", bytes(MIB // 2))
    clients[0].retire_all("snapshot/*")
    wait_until_protected(cluster)
    return cluster

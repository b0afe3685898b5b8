"""A disk whose sectors are larger than 4 KiB stores replicas."""

import pytest

from harness import PRESET, run_program
from payloads import KIB, MIB, check_payload, put_payload
from restarts import resume_space, stop_space

# Refuses direct I/O that is not aligned to 16 KiB, as Linux does on such a device.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

static ssize_t RunTransfer(long call, int descriptor, const void* data, size_t size, off_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) == 0 || (size | offset) % 16384 == 0)
    return syscall(call, descriptor, data, size, offset);
  errno = EINVAL;
  return -1;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return RunTransfer(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return RunTransfer(SYS_pwrite64, descriptor, data, size, offset);
}
"""


@pytest.mark.skipif(PRESET != "release", reason="a sanitizer's runtime must be the first library")
def test_durable_versions_survive_a_resume(create_cluster):
    cluster = create_cluster(3)
    library = cluster.directory / "large_sector_library.so"
    run_program("gcc", "-shared", "-fPIC", "-o", library, "-xc", "-", input=LIBRARY_SOURCE)
    for node in cluster.nodes:
        node.preload_fault_library(library)
    client = cluster.start().connect()
    client.create_stream("data", durability="disk")
    infos = [put_payload(client, "data/0", size, size, timeout=30) for size in (KIB, MIB)]
    stop_space(cluster)
    resume_space(cluster)
    for info in infos:
        check_payload(cluster.connect(), info)

"""The usable capacity can be put on a filesystem that cannot punch holes, like NFS before 4.2.

A preloaded library fails fallocate(2) for the spill files.
"""

import os

import pytest

from disk_faults import build_library
from harness import capture_error
from restarts import kill_nodes
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount a tmpfs"),
]

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fallocate(int descriptor, int mode, off_t offset, off_t length) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0 && readlink(link, path, sizeof(path) - 1) > 0 &&
      strstr(path, "/spill/") != NULL) {
    errno = EOPNOTSUPP;
    return -1;
  }
  return syscall(SYS_fallocate, descriptor, mode, offset, length);
}
"""


def check_puts(create_cluster, directory, can_punch_holes):
    cluster = create_cluster(3, ram="16MB", disk="200MB", spill_dir=directory / "shared")
    if not can_punch_holes:
        library = build_library(directory, "no_hole_punching", LIBRARY_SOURCE)
        for node in cluster.nodes:
            node.command_prefix = ["env", f"LD_PRELOAD={library}"]
    client = cluster.start().connect()
    client.create_stream("sample", keep_last=200)
    payload = os.urandom(200_000)
    for index in range(5250):  # The last put makes 90 MB live, of 167 MB.
        name = "result/0" if index % 21 == 0 else "sample/0"
        if error := capture_error(client.put, name, payload, timeout=30):
            break
    status = cluster.get_status()
    down_result = cluster.run_cli("down", "--timeout=20", check=False)
    kill_nodes(cluster)
    assert (error, down_result.returncode) == (None, 0), (
        f"{status['used_capacity_bytes']} of {status['usable_capacity_bytes']} usable bytes are "
        f"used; put {index}: {error}; down: {down_result.stderr}"
    )


def test_usable_capacity_can_be_put_without_hole_punching(create_cluster, disk_directory):
    check_puts(create_cluster, disk_directory, can_punch_holes=False)

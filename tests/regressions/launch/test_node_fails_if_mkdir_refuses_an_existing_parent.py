"""No node starts if mkdir(2) of an existing parent of --spill-dir fails with EACCES.

Trigger: no fault. mkdir of an existing directory returns EACCES, EPERM or EROFS instead of EEXIST
on autofs before the mount, on Lustre (LU-4185, LU-6528) and on NFS with a cold cache; see
open-mpi/ompi#2754, genome/genome#809 and systemd/systemd#24120. POSIX allows that. The stand-in is
a library that returns EACCES for the existing directory `project`.

Cause: CreatePrivateDirectory (src/base/file.cc) calls mkdir for every component of the path, and
accepts only EEXIST. The space directory, --data-dir and checkpoints use the same function.
"""

import os

import pytest

from disk_faults import build_library
from local_space import open_local_space

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>

int mkdir(const char* path, mode_t mode) {
  const char* name = strrchr(path, '/');
  if (name == NULL || strcmp(name, "/project") != 0) return mkdirat(AT_FDCWD, path, mode);
  errno = EACCES;
  return -1;
}
"""


def check_start(directory, parent_name):
    library = build_library(directory, "refusing_mkdir", LIBRARY_SOURCE)
    spill_directory = directory / parent_name / "user/spill"
    spill_directory.mkdir(parents=True)
    environment = os.environ | {"LD_PRELOAD": str(library)}
    with open_local_space(directory) as space:
        result = space.start("--spill-dir", spill_directory, env=environment, check=False)
        assert result.returncode == 0, f"--spill-dir exists and is writable: {result.stderr}"


@pytest.mark.xfail(strict=False)
def test_up_uses_an_existing_spill_directory(disk_directory):
    check_start(disk_directory, "project")

"""A node starts although mkdir(2) of an existing parent fails with EACCES, as it can on Lustre."""

import os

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


def test_up_uses_an_existing_spill_directory(disk_directory):
    check_start(disk_directory, "project")

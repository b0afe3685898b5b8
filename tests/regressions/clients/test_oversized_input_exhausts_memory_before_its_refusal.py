"""Input beyond a limit exhausts the client's memory instead of being refused.

Trigger: under `ulimit -v`, as on a login node, an array of 300 MB is passed in `attrs` instead of
`data`, or `rostrum put` is given a file above 1 TiB.

Cause: `_convert_to_json_value` (python/rostrum/_attributes.py) calls `tolist` and encodes all of it
before any size check. If its mmap fails, `LoadFile` (src/cli/object_file.cc) reads a regular file
of any size into memory, although fstat has given that size.
"""

import sys

import pytest

from harness import EXECUTABLE, make_environment, run_program

ADDRESS_SPACE_BYTES = 1_500_000_000
PUT_ATTRIBUTES = """
import sys, numpy, rostrum
rostrum.connect().put("snapshot/0", b"", attrs={"x": numpy.zeros((int(sys.argv[1]), 3))})
"""


def get_error(cluster, *command, address_space_bytes=ADDRESS_SPACE_BYTES):
    limit = ["prlimit", f"--as={address_space_bytes}"]
    return run_program(*limit, *command, env=make_environment(cluster.space), check=False).stderr


@pytest.mark.xfail(strict=False)
def test_large_array_in_attrs_is_refused(shared_cluster):
    assert "65536" in get_error(shared_cluster, sys.executable, "-c", PUT_ATTRIBUTES, 12_500_000)


def check_file_is_refused(cluster, path, **options):
    with path.open("wb") as file:
        file.truncate(2**40 + 1)  # Sparse.
    assert str(2**40) in get_error(cluster, EXECUTABLE, "put", "snapshot/0", path, **options)


@pytest.mark.xfail(strict=False)
def test_oversized_file_is_refused(shared_cluster, disk_directory):
    check_file_is_refused(shared_cluster, disk_directory / "input")

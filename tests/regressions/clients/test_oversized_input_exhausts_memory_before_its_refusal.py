"""Input beyond a limit is refused before it exhausts a limited address space."""

import sys

from harness import EXECUTABLE, make_environment, run_program

ADDRESS_SPACE_BYTES = 1_500_000_000
PUT_ATTRIBUTES = """
import sys, numpy, rostrum
rostrum.connect().put("snapshot/0", b"", attrs={"x": numpy.zeros((int(sys.argv[1]), 3))})
"""


def get_error(cluster, *command, address_space_bytes=ADDRESS_SPACE_BYTES):
    limit = ["prlimit", f"--as={address_space_bytes}"]
    return run_program(*limit, *command, env=make_environment(cluster.space), check=False).stderr


def test_large_array_in_attrs_is_refused(shared_cluster):
    assert "65536" in get_error(shared_cluster, sys.executable, "-c", PUT_ATTRIBUTES, 12_500_000)


def check_file_is_refused(cluster, path, **options):
    with path.open("wb") as file:
        file.truncate(2**40 + 1)  # Sparse.
    assert str(2**40) in get_error(cluster, EXECUTABLE, "put", "snapshot/0", path, **options)


def test_oversized_file_is_refused(shared_cluster, disk_directory):
    check_file_is_refused(shared_cluster, disk_directory / "input")

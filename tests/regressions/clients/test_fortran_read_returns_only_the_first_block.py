"""Fortran's `object%read` returns only the first of an array's blocks, with `rostrum_ok`.

Trigger: a rank puts several blocks under one name, as a refined mesh or any ADIOS2 rank with two
`Put` calls does. A Fortran subscriber reads that array from its event, or from `get` or `get_many`.
It has no call that tells the number of blocks.

Cause: `find_array` (fortran/conversions.inc) uses `rostrum_find_array`, which returns the first
array of that name. Names were unique before release 0.4.
"""

import shutil

import numpy as np
import pytest

import rostrum
from harness import BUILD_DIRECTORY, make_environment, run_program

PROGRAM = """
program print_sum
  use, intrinsic :: iso_fortran_env, only: real64
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_object) :: object
  real(real64), allocatable :: mass(:)
  character(200) :: name
  integer :: status

  call get_command_argument(1, name)
  call client%connect(status)
  call client%get(name, object, status)
  if (status /= rostrum_ok) error stop 1
  call object%read(mass, status, array="mass")
  if (status == rostrum_ok) print "(i0)", nint(sum(mass))
  if (status /= rostrum_ok) print "(a)", "refused"
end program
"""


@pytest.fixture(scope="module")
def program(tmp_path_factory):
    if not shutil.which("gfortran"):
        pytest.skip("needs gfortran")
    directory = tmp_path_factory.mktemp("program")
    (directory / "main.f90").write_text(PROGRAM)
    module = next(BUILD_DIRECTORY.rglob("rostrum.f90"))
    library = next(BUILD_DIRECTORY.rglob("librostrum.so"))
    options = [f"-Wl,-rpath,{library.parent}", "-o", "main"]
    run_program("gfortran", module, "main.f90", library, *options, cwd=directory)
    return directory / "main"


def check_read_is_whole(cluster, program, stream, block_count):
    size = 12 // block_count
    blocks = [rostrum.Block(np.ones(size), start, 12) for start in range(0, 12, size)]
    cluster.connect().put(f"{stream}/0", {"mass": blocks}, step=1)
    result = run_program(program, f"{stream}/0", env=make_environment(cluster.space))
    assert result.stdout.strip() in ("12", "refused")


@pytest.mark.xfail(strict=False)
def test_read_of_three_blocks_is_whole_or_refused(shared_cluster, program, stream):
    check_read_is_whole(shared_cluster, program, stream, block_count=3)

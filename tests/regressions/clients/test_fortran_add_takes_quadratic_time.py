"""Fortran's `arrays%add` takes amortized constant time, and keeps every entry when it grows."""

import numpy as np

from client_programs import compile_native_program
from harness import make_environment, run_program

# With a copy of all entries at each call, the program would need minutes of CPU time.
PROGRAM = """
program add_blocks
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  integer(int32), target :: cells(30000)
  type(rostrum_client) :: client
  type(rostrum_arrays) :: arrays
  character(200) :: name
  integer :: i, status

  do i = 1, size(cells), 2
    cells(i) = i
    call arrays%add("c", cells(i:i), rostrum_block([i], shape(cells)))
    call arrays%add_copy("c", [int(i + 1, int32)], rostrum_block([i + 1], shape(cells)))
  end do
  call get_command_argument(1, name)
  call client%connect(status)
  call client%put(name, arrays, status, step=0_int64)
  if (status /= rostrum_ok) error stop 1
end program
"""


def test_many_blocks_are_added_and_put(shared_cluster, stream, tmp_path):
    program = compile_native_program(tmp_path, "main.f90", PROGRAM)
    environment = make_environment(shared_cluster.space)
    run_program("prlimit", "--cpu=15", program, f"{stream}/0", env=environment)
    step = shared_cluster.connect().get_step(stream, name_count=1)
    np.testing.assert_array_equal(step.read("c"), np.arange(1, 30001))

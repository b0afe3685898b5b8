"""Fortran's `object%read` refuses an array of several blocks, instead of returning the first."""

import numpy as np

import rostrum
from client_programs import compile_native_program
from harness import make_environment, run_program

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
  if (status /= rostrum_ok) print "(a)", rostrum_get_error_message()
end program
"""


def test_read_is_whole_or_refused(shared_cluster, stream, tmp_path):
    program = compile_native_program(tmp_path, "main.f90", PROGRAM)
    for block_count, expected in [(1, "12"), (3, "the array has several blocks")]:
        size = 12 // block_count
        blocks = [rostrum.Block(np.ones(size), start, 12) for start in range(0, 12, size)]
        arrays = {"mass": blocks, "mast": np.ones(1), "m": np.ones(1)}
        shared_cluster.connect().put(f"{stream}/0", arrays)
        result = run_program(program, f"{stream}/0", env=make_environment(shared_cluster.space))
        assert result.stdout.startswith(expected)

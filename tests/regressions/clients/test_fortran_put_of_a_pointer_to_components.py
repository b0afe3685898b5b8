"""A Fortran put of a pointer dummy argument that refers to `particles%y` stores other elements.

gfortran passes such a pointer to an assumed-shape argument without the distance of its elements.
"""

import pytest

from client_programs import compile_native_program
from harness import make_environment, run_program

PROGRAM = """
program put_component
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type :: particle
    real(real64) :: x, y
  end type
  type(particle), target :: particles(3) = [particle(1, 2), particle(3, 4), particle(5, 6)]
  real(real64), pointer :: y(:)

  y => particles%y
  call put_values(y)
contains
  subroutine put_values(values)
    real(real64), pointer, intent(in) :: values(:)
    type(rostrum_client) :: client
    character(200) :: name
    integer :: status

    call get_command_argument(1, name)
    call client%connect(status)
    call client%put(name, values, status)
    if (status /= rostrum_ok) error stop 1
  end subroutine
end program
"""


class WrongElementsError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=WrongElementsError, reason="a fault of gfortran 12")
def test_put_stores_the_elements_that_the_caller_sees(shared_cluster, stream, tmp_path):
    program = compile_native_program(tmp_path, "main.f90", PROGRAM)
    run_program(program, stream, env=make_environment(shared_cluster.space))
    if (values := shared_cluster.connect().get(stream).data.tolist()) != [2, 4, 6]:
        raise WrongElementsError(values)

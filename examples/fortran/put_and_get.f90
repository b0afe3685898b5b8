! Publishes an array to the space in $ROSTRUM_SPACE, and reads it back.
program put_and_get
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_arrays) :: arrays
  type(rostrum_object) :: object
  real(real64), target :: positions(2, 3) = reshape([1, 4, 2, 5, 3, 6], [2, 3])
  real(real64), allocatable :: x(:, :)
  integer :: status

  call client%connect(status)
  call check_status()
  call arrays%add("x", positions)
  call client%put("example/fortran", arrays, status, step=500_int64)
  call check_status()

  call client%get("example/fortran", object, status)
  call check_status()
  call object%read(x, status, array="x")
  call check_status()
  print "('step ', i0, ': last element ', f3.1)", object%step, x(2, 3)
  call object%free()
  call client%close()

contains

  subroutine check_status()
    if (status == rostrum_ok) return
    write (error_unit, "(a)") rostrum_get_error_message()
    error stop 1
  end subroutine
end program

! Ends without close, with asynchronous puts running. The last one repeats a sequence, and fails.
program fortran_exit_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_future) :: futures(21)
  real(real64), save :: field(400000)
  !$omp threadprivate(field)
  character(200) :: name
  integer(int64) :: i
  integer :: status

  call get_command_argument(1, name)
  call client%connect(status)
  do i = 1, size(futures)
    field = real(i, real64)
    call client%put(name, field(:10000), status, sequence=min(i, 20_int64), future=futures(i))
    if (status /= rostrum_ok) error stop 1
  end do
end program

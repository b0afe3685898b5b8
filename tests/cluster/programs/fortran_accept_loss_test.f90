! test_native_clients.py has made step 2 of "field" lost on a holder that may return.
program fortran_accept_loss_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  integer(int64) :: run, step
  integer :: status

  call client%connect(status, node="n2")
  call client%begin_run("field", 1, run, step, status)
  if (status /= rostrum_lost) error stop "begin_run skipped a step whose holder may return"
  call client%begin_run("field", 1, run, step, status, accept_loss=.true.)
  call expect_true("begin_run with accept_loss", run == 2 .and. step == 1)
  call client%close()
contains
  include "expect_true.inc"
end program

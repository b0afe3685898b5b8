! Prints the seconds from a put on node n0 to its verified delivery on node n1. See compare.py.
program handoff
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use rostrum
  implicit none
  type(rostrum_client) :: producer, consumer
  type(rostrum_subscription) :: subscription
  type(rostrum_object) :: event
  real(real64), allocatable :: field(:, :, :)
  integer(int64) :: start_count, end_count, count_rate
  integer :: i, status

  allocate (field(150, 125, 200))
  call random_number(field)
  call producer%connect(status, node="n0")
  call consumer%connect(status, node="n1")
  call consumer%subscribe("field", subscription, status)
  do i = 1, 40
    call system_clock(start_count, count_rate)
    call producer%put("field", field, status)
    if (status == rostrum_ok) call subscription%poll(event, status)
    if (event%event_kind /= rostrum_event_data) error stop 1
    call system_clock(end_count)
    print *, real(end_count - start_count, real64) / count_rate
    call event%free()
  end do
end program

! Usage: PROGRAM put|get SIZE. Puts, or gets and checks, SIZE bytes that are zero between markers.
program fortran_size_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  real(real64), parameter :: timeout = 280
  integer(int64), parameter :: marker_interval = 1000003
  type(rostrum_client) :: client
  integer(int8), allocatable, target :: values(:)
  integer(int8), allocatable :: markers(:)
  character(20) :: operation, size_text
  integer(int64) :: byte_count, i
  integer :: status

  call get_command_argument(1, operation)
  call get_command_argument(2, size_text)
  read (size_text, *) byte_count
  allocate (values(byte_count))
  allocate (markers, source=[(int(1 + mod(i, 127_int64), int8), i = byte_count, 1, -marker_interval)])

  call client%connect(status)
  call expect_true("connect", .true.)
  if (operation == "put") then
    values(:) = 0
    values(byte_count:1:-marker_interval) = markers
    call client%put("sized", values, status, timeout=timeout)
    call expect_true("put", .true.)
  else
    call client%get("sized", values, status, timeout=timeout)
    call expect_true("get", all(values(byte_count:1:-marker_interval) == markers))
    values(byte_count:1:-marker_interval) = 0
    call expect_true("get", iany(values) == 0)
  end if

contains

  subroutine expect_true(description, condition)
    character(*), intent(in) :: description
    logical, intent(in) :: condition

    if (status == rostrum_ok .and. condition) return
    write (error_unit, *) description, " failed: ", status, rostrum_get_error_message()
    error stop 1
  end subroutine
end program

! Lists, gets and retires many versions.
program fortran_batches_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  integer, parameter :: name_count = 100
  type(rostrum_client) :: client
  type(rostrum_info), allocatable :: infos(:)
  type(rostrum_object) :: objects(name_count)
  character(30) :: names(name_count)
  integer(int32), allocatable :: values(:)
  integer(int64) :: retired_count
  integer :: i, status, statuses(3)

  call client%connect(status)
  do i = 1, name_count
    write (names(i), "(a, i3.3)") "fortran_batches/", i
    call client%put(names(i), [i, -i], status, step=int(i, int64))
  end do
  call client%put(names(1), [7], status)
  call client%list_versions("fortran_batches/*", infos, status)
  call expect_true("size of the listing", size(infos) == name_count + 1)
  call expect_true("listing", infos(2)%version == 2 .and. infos(101)%name == names(100))
  call expect_true("steps of the listing", all(infos(3:)%step == [(i, i = 2, name_count)]))

  call client%get_many(names(name_count:1:-1), objects, status)
  do i = 1, name_count - 1
    call objects(i)%read(values, status)
    call expect_true("get_many", all(values == [1, -1]*(name_count + 1 - i)))
  end do
  call expect_true("latest version", objects(name_count)%version == 2)
  call client%get_many(names(:3), objects(:3), status, [1_int64, 5_int64, rostrum_none], statuses)
  call expect_true("statuses", all(statuses == [rostrum_ok, rostrum_not_found, rostrum_ok]))
  call expect_true("objects", objects(1)%version == 1 .and. objects(2)%event_kind == rostrum_no_event)
  call client%get_many(names(:2), objects(:2), status, versions=[1_int64, 5_int64])
  if (status /= rostrum_not_found) error stop "a missing version was accepted"
  call client%get_many(names(:2), objects(:3), status)
  if (status /= rostrum_invalid_argument) error stop "unequal sizes were accepted"
  call client%get_many(names(:0), objects(:0), status)
  call expect_true("empty batch", .true.)

  call client%retire_all("fortran_batches/*", status, retired_count)
  call expect_true("retire_all", retired_count == name_count + 1)
  call client%list_versions("fortran_batches/*", infos, status)
  call expect_true("empty listing", size(infos) == 0)
  call client%list_versions("", infos, status)
  if (status /= rostrum_invalid_argument .or. size(infos) /= 0) error stop "an empty pattern was accepted"
  call client%close()

contains

  include "expect_true.inc"
end program

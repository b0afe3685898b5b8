! Puts a field as column-major blocks, and reads it by step. test_native_clients.py reads it too.
program fortran_steps_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_arrays) :: arrays, outputs
  type(rostrum_info) :: info
  type(rostrum_object) :: object
  type(rostrum_step) :: step
  type(rostrum_step_subscription) :: subscription
  integer(int32), target :: field(40, 50, 60), whole(40, 50, 60), padded(0:41, 0:21, 60)
  integer(int32) :: box(3, 4, 1), gaps(4)
  integer(int64), allocatable :: global_shape(:)
  integer(int64) :: run, resume_step
  integer :: i, status

  field = reshape([(i, i = 0, size(field) - 1)], shape(field))
  padded = -1
  padded(1:40, 1:20, :) = field(:, :20, :)
  call client%connect(status)
  call client%begin_run("fortran_steps", 3, run, resume_step, status)
  call arrays%add("c", padded, rostrum_block([1, 1, 1], shape(field), ghost=[1, 1, 0]))
  call arrays%add_copy("c", field(:7, 21:, :), rostrum_block([1, 21, 1], shape(field)))
  call client%put("fortran_steps/0", arrays, status, step=3_int64, run=run)
  call expect_true("put of two blocks", .true.)
  arrays = outputs
  call arrays%add("c", field(8:, 21:, :), rostrum_block([8_int64, 21_int64, 1_int64], shape(field, int64)))
  call client%put("fortran_steps/1", arrays, status, step=3_int64, run=run)
  call client%put("fortran_steps/2", [5, 6], status, step=3_int64, run=run, block=rostrum_block([0], [4]))
  if (status /= rostrum_invalid_argument) error stop "a block with the start 0 was accepted"
  call client%put("fortran_steps/2", [5, 6], status, step=3_int64, run=run, block=rostrum_block([2], [4]))
  call client%close_stream("fortran_steps", status)

  call client%get_step("fortran_steps", step, status)
  call expect_true("get_step", step%step == 3 .and. step%run == run .and. step%name_count == 3)
  call step%get_shape("c", global_shape, status)
  call expect_true("get_shape", all(global_shape == shape(field)))
  call step%get_info(2, info, status)
  call step%get(info%name, object, status)
  call expect_true("get", object%name == "fortran_steps/1")
  call step%read("c", box, status, selection=rostrum_box([6, 26, 9], [8, 17, 9], [1, -3, 1]))
  call expect_true("read of a box", all(box == field(6:8, 26:17:-3, 9:9)))
  call step%read("", gaps, status, fill_value=-2)
  call expect_true("read with a fill value", all(gaps == [-2, 5, 6, -2]))

  call client%subscribe_steps("fortran_steps", subscription, status, group="analysis", reader=[0, 1])
  call subscription%poll(step, status)
  call outputs%add("c", whole)
  call step%read(outputs, status)
  call expect_true("read of a delivered step", all(whole == field))
  call step%ack(status)
  call expect_true("ack", subscription%count_retired() == 0)
  call subscription%poll(step, status)
  call expect_true("end", subscription%has_ended() .and. step%name_count == 0)
  call subscription%close()
  call object%free()
  call client%close()
contains
  include "expect_true.inc"
end program

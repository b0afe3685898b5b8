! Calls every procedure of the Fortran module. test_native_clients.py supplies and checks the objects.
program fortran_client_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_arrays) :: arrays
  type(rostrum_future) :: future
  type(rostrum_info) :: info
  type(rostrum_object) :: object, events(3)
  type(rostrum_subscription) :: subscription
  real(real64), target :: field(3, 5, 7), padded(0:6, -1:3, 7)
  integer(int8), target :: empty(0, 2)
  complex(real32), target :: waves(2) = [(1, 2), (3, 4)]
  real(real64), allocatable :: copy(:, :, :), wrong_rank(:)
  character(32) :: padded_name = "fortran/field"
  integer(int64) :: version, step
  integer :: i, status

  field = reshape([(i, i = 0, 104)], shape(field))
  call client%put(padded_name, field, status)
  call expect_status("put before connect", rostrum_invalid_argument)
  call client%connect(status, node="n0")
  call expect_status("connect")
  call client%create_stream("fortran", status, until_consumed=["a  ", "bcd"], keep_last=1_int64)
  call expect_status("create_stream")

  call client%put(padded_name, field, status, step=5_int64, attrs='{"a": 1}', version=version)
  call expect_true("put", version == 1)
  call client%put("fortran/section", field(3:1:-2, 2:, ::3), status, future=future)
  call expect_status("asynchronous put")
  call future%wait(status, version)
  call expect_true("wait", version == 1)
  call arrays%add("plane", field(:, 2, :))
  call arrays%add("empty", empty)
  call arrays%add("waves", waves)
  call client%put("fortran/named", arrays, status)
  call expect_status("put of named arrays")

  padded = -1
  call client%get("from_numpy", padded(1::2, :, :), status, array="field", info=info)
  call expect_true("get into a section", count(nint(padded(1::2, :, :) - field) == 0) == 105 &
    .and. all(padded(::2, :, :) < 0) .and. info%step == 9 .and. info%name == "from_numpy")
  call client%get("from_numpy", object, status)
  call object%read(copy, status, "field")
  call expect_true("read", all(nint(copy - field) == 0))
  call object%read(wrong_rank, status, "field")
  call expect_status("read with another rank", rostrum_invalid_argument)

  call client%get("from_numpy", padded(1:2, 1:3, 1:1), status, array="field", &
    selection=rostrum_box([2, 5, 4], [3, 1, 4], [1, -2, 1]))
  call expect_true("get of a box", all(nint(padded(1:2, 1:3, 1:1) - field(2:3, 5:1:-2, 4:4)) == 0))
  call client%get(padded_name, object, status, selection=rostrum_box([2_int64], [3_int64]))
  call object%read(copy, status)
  call expect_true("box of an object", all(nint(copy - field(2:3, :, :)) == 0))
  call client%get(padded_name, object, status, selection=rostrum_box([0], [3]))
  call expect_status("box outside the array", rostrum_invalid_argument)

  call client%find_complete_step("fortran/*", 1, step, status)
  call expect_true("find_complete_step", step == 5)
  call client%retire_after_step("fortran/*", step, status)
  call expect_status("retire_after_step")
  call client%retire(padded_name, 2_int64, status)
  call expect_status("retire", rostrum_not_found)
  call client%ack(padded_name, 1_int64, "bcd", status)
  call expect_status("ack")

  call client%create_stream("fortran_acks", status, until_consumed=["a"])
  call client%subscribe("fortran_acks", subscription, status, group="a")
  do i = 1, 3
    call client%put("fortran_acks", field, status)
    call subscription%poll(events(i), status)
  end do
  call client%ack_many(events(:2), status)
  call expect_status("ack_many")
  call subscription%ack_async(events(3), status)
  call client%flush(status)
  call expect_status("ack_async")
  do i = 1, 3
    call client%get("fortran_acks", object, status, version=events(i)%version)
    call expect_status("get of a consumed version", rostrum_retired)
  end do

  call client%put("fortran_tasks", field, status)
  call client%subscribe("fortran_tasks", subscription, status, group="a", max_in_flight=1_int64, &
    ack_timeout=0.5_real64, max_deliveries=5_int64)
  call subscription%poll(object, status)
  call subscription%nack(object, status)
  call expect_status("nack")
  call subscription%poll(object, status)
  call expect_true("delivery after nack", object%delivery_count == 2)
  call subscription%poll(object, status)
  call expect_true("delivery after ack_timeout", object%delivery_count == 3)

  call client%close_stream("fortran", status)
  call client%subscribe(padded_name, subscription, status, group="a")
  call subscription%poll(object, status)
  call object%read(copy, status)
  call expect_true("poll", all(nint(copy - field) == 0) .and. object%attrs == '{"a": 1}')
  call client%put("fortran_output", copy, status, sequence=object%sequence)
  call expect_status("put with an event's sequence")
  call client%put("fortran_output", copy, status, sequence=object%sequence)
  call expect_status("repeated put", rostrum_already_exists)
  call client%put("fortran_output", copy, status, sequence=2_int64)
  call expect_status("put with an integer sequence")
  call client%put("fortran_output", copy, status, sequence=1)
  call expect_status("put with a lower sequence", rostrum_stale_sequence)
  call subscription%ack(object, status)
  call expect_status("ack of an event")
  call subscription%poll(object, status)
  call expect_true("last poll", object%event_kind == rostrum_no_event)
  call expect_true("has_ended", subscription%has_ended())
  call subscription%close()
  call test_runs()
  call client%close()

contains

  subroutine test_runs()
    integer(int64) :: first_run, second_run

    call client%create_stream("run", status, keep_steps=1_int64)
    call client%begin_run("run", 1, first_run, step, status)
    call expect_true("first begin_run", first_run == 1 .and. step == rostrum_none)
    call client%put("run/0", waves, status, step=5_int64, run=first_run)
    call client%subscribe("run/*", subscription, status, complete_steps=.true.)
    call subscription%poll(object, status)
    call expect_true("poll of a complete step", object%run == 1)
    call client%begin_run("run", 1, second_run, step, status)
    call expect_true("second begin_run", second_run == 2 .and. step == 5)
    call client%put("run/0", waves, status, step=6_int64, run=first_run)
    call expect_status("put of an earlier run", rostrum_fenced)
    call subscription%poll(object, status)
    call expect_true("rollback", object%event_kind == rostrum_event_rollback .and. object%step == 5)
    call subscription%close()
  end subroutine

  subroutine expect_status(operation, expected)
    character(*), intent(in) :: operation
    integer, intent(in), optional :: expected

    if (present(expected)) status = merge(rostrum_ok, -1, status == expected)
    call expect_true(operation, .true.)
  end subroutine

  include "expect_true.inc"
end program

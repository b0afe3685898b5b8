! Passes components of arrays, and copies handles. test_native_programs.py checks the objects.
program fortran_copy_test
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type :: particle
    real(real64) :: x, y
  end type
  type(particle), target :: particles(4)
  complex(real64), target :: waves(1) = (1, 2)
  real(real64), target :: field(2, 3)
  real(real64), allocatable :: values(:)
  type(rostrum_client) :: client, client_alias
  type(rostrum_arrays) :: component, imaginary_part, copied, referenced
  type(rostrum_subscription) :: subscription
  type(rostrum_future) :: future, future_alias
  type(rostrum_object) :: event, copies(3), aliases(3)
  integer :: i, status

  particles = [(particle(i, 10 * i), i = 1, 4)]
  call client%connect(status)
  call component%add("y", particles%y)
  call client%put("copy/refused", component, status)
  call expect_refusal("put of a component", '"y"')
  call client%get("copy/refused", component, status)
  call expect_refusal("get into a component", '"y"')
  call imaginary_part%add("im", waves%im)
  call client%put("copy/refused", imaginary_part, status)
  call expect_refusal("put of an imaginary part", '"im"')

  call copied%add_copy("y", particles%y)
  call copied%add_copy("sum", reshape(particles%x + particles%y, [2, 2]))
  call copied%add_copy("empty", particles(:0)%x)
  call client%put("copy/values", copied, status)
  call client%get("copy/values", copied, status)
  call expect_refusal("get into a copy", "add_copy")
  call client%get("copy/values", particles%x, status, array="y")
  call expect_true("get of a component", all(nint(particles%x) == [10, 20, 30, 40]))

  field = 0
  call referenced%add("row", field(2, :))
  field(2, :) = 7
  call client%put("copy/reference", referenced, status)

  call client%subscribe("copy/event", subscription, status)
  do i = 1, 3
    call client%put("copy/event", [real(i, real64)], status)
    call subscription%poll(event, status)
    copies(i) = event
    aliases(i:i) = event
  end do
  call event%free()
  do i = 1, 3
    call copies(i)%read(values, status)
    call expect_true("read of a copy", nint(values(1)) == i .and. copies(i)%version == i)
    call aliases(i)%read(values, status)
    call expect_refusal("read of an alias", "alias")
    call aliases(i)%free()
  end do

  call client%put("copy/async", field, status, future=future)
  future_alias = future
  call client%put("copy/async", field, status, future=future)
  call future_alias%wait(status)
  call expect_refusal("wait for a reused future", "future")
  client_alias = client
  call client%close(status)
  call expect_true("close", .true.)
  call client%connect(status)
  call client_alias%put("copy/refused", field, status)
  call expect_refusal("put with a closed client", "client")
  call client_alias%close()

contains

  subroutine expect_refusal(operation, text)
    character(*), intent(in) :: operation, text

    status = merge(rostrum_ok, -1, status == rostrum_invalid_argument)
    call expect_true(operation, index(rostrum_get_error_message(), text) > 0)
  end subroutine

  include "expect_true.inc"
end program

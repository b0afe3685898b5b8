  subroutine expect_true(operation, condition)
    character(*), intent(in) :: operation
    logical, intent(in) :: condition

    if (status == rostrum_ok .and. condition) return
    write (error_unit, *) operation, " failed: ", status, rostrum_get_error_message()
    error stop 1
  end subroutine

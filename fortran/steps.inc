  ! A put refuses a start below 1, and arguments whose size is not the array's rank.
  pure function make_block_int64(start, global_shape, ghost) result(block)
    integer(int64), intent(in) :: start(:), global_shape(:)
    integer(int64), intent(in), optional :: ghost(:)
    type(rostrum_block) :: block

    allocate (block%values(size(start), 3), source=0_int64)
    block%values(:, 1) = start - 1
    block%has_equal_sizes = size(global_shape) == size(start)
    if (present(ghost)) block%has_equal_sizes = block%has_equal_sizes .and. size(ghost) == size(start)
    if (.not. block%has_equal_sizes) return
    block%values(:, 2) = global_shape
    if (present(ghost)) block%values(:, 3) = ghost
  end function

  pure function make_block_int32(start, global_shape, ghost) result(block)
    integer(int32), intent(in) :: start(:), global_shape(:)
    integer(int32), intent(in), optional :: ghost(:)
    type(rostrum_block) :: block

    if (present(ghost)) then
      block = make_block_int64(int(start, int64), int(global_shape, int64), int(ghost, int64))
    else
      block = make_block_int64(int(start, int64), int(global_shape, int64))
    end if
  end function

  ! Makes the last entry of `arrays` a block.
  subroutine set_block(arrays, block)
    type(rostrum_arrays), intent(inout) :: arrays
    type(rostrum_block), intent(in), optional :: block

    if (present(block)) arrays%entries(size(arrays%entries))%block = block
  end subroutine

  ! `blocks` points into `arrays`.
  subroutine describe_blocks(arrays, blocks, address, status)
    type(rostrum_arrays), target, intent(in) :: arrays
    type(c_block), allocatable, target, intent(out) :: blocks(:)
    type(c_ptr), intent(out) :: address
    integer, intent(out) :: status
    type(array_entry), pointer :: entry
    integer :: i

    address = c_null_ptr
    status = rostrum_ok
    if (.not. allocated(arrays%entries)) return
    allocate (blocks(size(arrays%entries)))
    do i = 1, size(blocks)
      entry => arrays%entries(i)
      if (.not. allocated(entry%block%values)) cycle
      if (.not. entry%block%has_equal_sizes .or. size(entry%block%values, 1) /= size(entry%shape) &
          .or. any(entry%block%values < 0)) then
        status = make_argument_error("the block of "//describe_entry(entry)//" needs for each axis a " &
          //"start of at least 1, and a global_shape and a ghost of at least 0")
        return
      end if
      blocks(i) = c_block(c_loc(entry%block%values(1, 1)), c_loc(entry%block%values(1, 2)), &
        c_loc(entry%block%values(1, 3)), c_loc(entry%block%values(1, 3)))
      address = c_loc(blocks)
    end do
  end subroutine

  ! Replaces the contents of `step` with `handle`, which may be null.
  subroutine assign_step(step, handle)
    type(rostrum_step), intent(inout) :: step
    type(c_ptr), intent(in) :: handle
    integer(int64) :: name_count

    call free_step(step)
    if (.not. c_associated(handle)) return
    step%handle = handle
    if (rostrum_describe_step(handle, step%step, step%run, name_count) == rostrum_ok) then
      step%name_count = int(name_count)
    end if
  end subroutine

  subroutine free_step(self)
    class(rostrum_step), intent(inout) :: self

    call rostrum_free_step(self%handle)
    self%handle = c_null_ptr
    self%step = rostrum_none
    self%run = 0
    self%name_count = 0
  end subroutine

  subroutine get_step(self, stream, result, status, step, wait, name_count, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: stream
    type(rostrum_step), intent(inout) :: result
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: step
    logical, intent(in), optional :: wait
    integer, intent(in), optional :: name_count
    real(real64), intent(in), optional :: timeout
    type(c_get_step_options) :: options
    type(c_ptr) :: handle

    options = c_get_step_options(c_sizeof(options), to_c_integer(step), to_c_flag(wait), rostrum_none)
    if (present(name_count)) options%name_count = name_count
    handle = c_null_ptr
    status = rostrum_get_step(self%handle, to_c_text(stream), options, to_c_timeout(timeout), handle)
    call assign_step(result, handle)
  end subroutine

  ! `index` counts from 1 to name_count, in the natural order of the names.
  subroutine get_step_info(self, index, info, status)
    class(rostrum_step), intent(in) :: self
    integer, intent(in) :: index
    type(rostrum_info), intent(out) :: info
    integer, intent(out) :: status
    type(rostrum_object) :: object
    type(c_ptr) :: handle

    if (index < 1 .or. index > self%name_count) then
      status = make_argument_error("index is not between 1 and the step's name_count")
      return
    end if
    handle = c_null_ptr
    status = rostrum_get_step_version(self%handle, int(index - 1, int64), handle)
    call assign_object(object, handle)
    info = object%rostrum_info
    call free_object(object)
  end subroutine

  subroutine get_step_object(self, name, object, status, timeout)
    class(rostrum_step), intent(in) :: self
    character(*), intent(in) :: name
    type(rostrum_object), intent(inout) :: object
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    handle = c_null_ptr
    status = rostrum_get_step_object(self%handle, to_c_text(name), c_null_ptr, to_c_timeout(timeout), &
      handle)
    call assign_object(object, handle)
  end subroutine

  subroutine get_global_shape(self, array, global_shape, status, timeout)
    class(rostrum_step), intent(in) :: self
    character(*), intent(in) :: array
    integer(int64), allocatable, intent(out) :: global_shape(:)
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_object), pointer :: object
    type(c_array), pointer :: layout
    integer(c_int64_t), pointer :: lengths(:)
    type(c_ptr) :: handle

    handle = c_null_ptr
    status = rostrum_list_step_arrays(self%handle, to_c_text(array), to_c_timeout(timeout), handle)
    if (status /= rostrum_ok) return
    call c_f_pointer(handle, object)
    call c_f_pointer(object%payload%arrays, layout)
    call c_f_pointer(layout%shape, lengths, [layout%dimension_count])
    allocate (global_shape(layout%dimension_count))
    if (size(global_shape) > 0) global_shape(:) = lengths
    call rostrum_free_object(handle)
  end subroutine

  ! Reads the same selection of each global array that `values` names.
  subroutine read_step_arrays(self, values, status, selection, timeout)
    class(rostrum_step), intent(in) :: self
    type(rostrum_arrays), intent(inout) :: values
    integer, intent(out) :: status
    type(rostrum_box), intent(in), optional :: selection
    real(real64), intent(in), optional :: timeout

    call request_step_arrays(self, values, c_null_ptr, status, selection, timeout)
  end subroutine

  subroutine request_step_arrays(step, values, fill_value, status, selection, timeout)
    type(rostrum_step), intent(in) :: step
    type(rostrum_arrays), target, intent(inout) :: values
    type(c_ptr), intent(in) :: fill_value
    integer, intent(out) :: status
    type(rostrum_box), target, intent(in), optional :: selection
    real(real64), intent(in), optional :: timeout
    type(c_array), allocatable, target :: descriptors(:)
    type(c_array_read), allocatable :: reads(:)
    type(c_payload) :: payload
    integer :: i

    call validate_arrays(values, .true., status)
    if (status /= rostrum_ok) return
    call describe_arrays(values, descriptors, payload)
    allocate (reads(payload%array_count))
    do i = 1, size(reads)
      reads(i) = c_array_read(descriptors(i)%name, c_null_ptr, 0, c_loc(descriptors(i)), fill_value, &
        descriptors(i)%item_size)
      call describe_box(selection, reads(i)%selection, reads(i)%range_count)
    end do
    status = rostrum_read_step(step%handle, reads, payload%array_count, to_c_timeout(timeout), c_null_ptr)
  end subroutine

  subroutine ack_step(self, status, timeout)
    class(rostrum_step), intent(in) :: self
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    status = rostrum_ack_step(self%handle, to_c_timeout(timeout))
  end subroutine

  ! `reader` is [rank, size]. As in MPI, ranks count from 0.
  subroutine subscribe_steps(self, stream, subscription, status, group, reader, name_count, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: stream
    type(rostrum_step_subscription), intent(inout) :: subscription
    integer, intent(out) :: status
    character(*), intent(in), optional :: group
    integer, intent(in), optional :: reader(2), name_count
    real(real64), intent(in), optional :: timeout
    character(kind=c_char), allocatable, target :: group_text(:)
    type(c_subscribe_steps_options) :: options

    allocate (group_text, source=to_c_text(group))
    options = c_subscribe_steps_options(c_sizeof(options), c_loc(group_text), rostrum_none, &
      rostrum_none, rostrum_none)
    if (present(reader)) options%reader_rank = reader(1)
    if (present(reader)) options%reader_size = reader(2)
    if (present(name_count)) options%name_count = name_count
    call close_step_subscription(subscription)
    status = rostrum_subscribe_steps(self%handle, to_c_text(stream), options, to_c_timeout(timeout), &
      subscription%handle)
  end subroutine

  ! At the timeout, or once the subscription has ended, the step's name_count is 0.
  subroutine poll_step(self, step, status, timeout)
    class(rostrum_step_subscription), intent(in) :: self
    type(rostrum_step), intent(inout) :: step
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    handle = c_null_ptr
    status = rostrum_poll_step(self%handle, to_c_timeout(timeout), handle)
    call assign_step(step, handle)
  end subroutine

  logical function have_steps_ended(self)
    class(rostrum_step_subscription), intent(in) :: self

    have_steps_ended = rostrum_has_step_subscription_ended(self%handle) /= 0
  end function

  integer(int64) function count_retired_steps(self)
    class(rostrum_step_subscription), intent(in) :: self

    count_retired_steps = rostrum_count_retired_steps(self%handle)
  end function

  integer(int64) function count_incomplete_steps(self)
    class(rostrum_step_subscription), intent(in) :: self

    count_incomplete_steps = rostrum_count_incomplete_steps(self%handle)
  end function

  subroutine close_step_subscription(self)
    class(rostrum_step_subscription), intent(inout) :: self

    call rostrum_close_step_subscription(self%handle)
    self%handle = c_null_ptr
  end subroutine

  function rostrum_get_error_message() result(message)
    character(strlen(get_c_error_message())) :: message
    character(kind=c_char), pointer :: characters(:)

    call c_f_pointer(get_c_error_message(), characters, [len(message)])
    if (len(message) > 0) message = transfer(characters, message)
  end function

  subroutine connect_client(self, status, space, node, timeout)
    class(rostrum_client), intent(inout) :: self
    integer, intent(out) :: status
    character(*), intent(in), optional :: space, node
    real(real64), intent(in), optional :: timeout

    call close_client(self)
    status = rostrum_connect(to_c_text(space), to_c_text(node), to_c_timeout(timeout), self%handle)
  end subroutine

  ! Waits for asynchronous puts, and returns the earliest failure that no call has returned yet.
  subroutine flush_puts(self, status)
    class(rostrum_client), intent(in) :: self
    integer, intent(out) :: status

    status = rostrum_flush_puts(self%handle, -1.0_c_double)
  end subroutine

  ! `status` is that of flush. Without it, such a failure is printed.
  subroutine close_client(self, status)
    class(rostrum_client), intent(inout) :: self
    integer, intent(out), optional :: status

    if (present(status)) call flush_puts(self, status)
    call rostrum_close_client(self%handle)
    self%handle = c_null_ptr
  end subroutine

  subroutine create_stream(self, stream, status, until_consumed, keep_last, min_age, &
      tolerated_failures, durable_on_disk, max_bytes, timeout, keep_steps)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: stream
    integer, intent(out) :: status
    character(*), intent(in), optional :: until_consumed(:)
    integer(int64), intent(in), optional :: keep_last, tolerated_failures, max_bytes, keep_steps
    real(real64), intent(in), optional :: min_age, timeout
    logical, intent(in), optional :: durable_on_disk
    character(kind=c_char), allocatable, target :: groups(:, :)
    type(c_ptr), allocatable, target :: addresses(:)
    type(c_stream_options) :: options
    integer(int64) :: i

    options = c_stream_options(c_sizeof(options), c_null_ptr, 0, to_c_integer(keep_last), -1, &
      to_c_integer(tolerated_failures), to_c_flag(durable_on_disk), to_c_integer(max_bytes), &
      to_c_integer(keep_steps))
    if (present(min_age)) options%min_age = min_age
    if (present(until_consumed)) options%group_count = size(until_consumed)
    if (options%group_count > 0) then
      allocate (groups(len(until_consumed) + 1, options%group_count), addresses(options%group_count))
      do i = 1, options%group_count
        groups(:len_trim(until_consumed(i)) + 1, i) = to_c_text(until_consumed(i))
        addresses(i) = c_loc(groups(1, i))
      end do
      options%until_consumed = c_loc(addresses)
    end if
    status = rostrum_create_stream(self%handle, to_c_text(stream), options, to_c_timeout(timeout))
  end subroutine

  subroutine close_stream(self, stream, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: stream
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    status = rostrum_close_stream(self%handle, to_c_text(stream), to_c_timeout(timeout))
  end subroutine

  ! With `future`, returns once the arrays are reusable. If `future` is still pending, waits for it
  ! first, and returns its error. This put then starts only if that error reports a repeated
  ! sequence: a caller continues after those. A caller would take a transient error for this put's
  ! own, and repeat the wrong put, so that is rostrum_cancelled until the future's wait returns it.
  subroutine put_arrays(self, name, values, status, step, attrs, sequence, version, future, &
      timeout, run)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: name
    type(rostrum_arrays), target, intent(in) :: values
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: step, run
    class(*), intent(in), optional :: sequence
    character(*), intent(in), optional :: attrs
    integer(int64), intent(out), optional :: version
    type(rostrum_future), intent(inout), optional :: future
    real(real64), intent(in), optional :: timeout
    character(kind=c_char), allocatable, target :: attributes(:)
    type(c_array), allocatable, target :: descriptors(:)
    type(c_block), allocatable, target :: blocks(:)
    type(c_payload) :: payload
    type(c_put_options) :: options
    integer(int64) :: committed_version, previous_version
    type(c_ptr) :: handle
    integer :: previous_status

    call describe_arrays(values, descriptors, payload)
    allocate (attributes, source=to_c_text(attrs))
    options = c_put_options(c_sizeof(options), to_c_integer(step), rostrum_none, c_loc(attributes), &
      to_c_integer(run))
    if (present(sequence)) call set_sequence(options, sequence)
    committed_version = 0
    if (present(version)) version = 0
    call validate_arrays(values, .false., status)
    if (status == rostrum_ok) call describe_blocks(values, blocks, options%blocks, status)
    if (status /= rostrum_ok) return
    if (present(future)) then
      previous_status = rostrum_ok
      if (c_associated(future%handle)) then
        previous_status = rostrum_wait_for_future(future%handle, -1.0_c_double, previous_version)
      end if
      if (any(previous_status == [rostrum_backpressure, rostrum_unavailable])) then
        status = rostrum_cancelled
        call rostrum_set_error_message(to_c_text("this put has not started, because the previous " &
          //"put of its future failed; call future%wait, and repeat both: "//rostrum_get_error_message()))
        return
      end if
      if (all(previous_status /= [rostrum_ok, rostrum_already_exists, rostrum_stale_sequence])) then
        call wait_for_future(future, status)
        call rostrum_set_error_message(to_c_text("this put has not started, because the "// &
          "previous put of its future failed: "//rostrum_get_error_message()))
        return
      end if
      handle = c_null_ptr
      status = rostrum_put_async(self%handle, to_c_text(name), payload, options, &
        to_c_timeout(timeout), handle)
      if (status /= rostrum_ok) return  ! The future keeps the previous put for its next use.
      call rostrum_free_future(future%handle)
      future%handle = handle
      status = previous_status
    else
      status = rostrum_put(self%handle, to_c_text(name), payload, options, to_c_timeout(timeout), &
        committed_version)
    end if
    if (present(version)) version = committed_version
  end subroutine

  ! Waits until the put ends, at the latest at its timeout, and frees the future. Succeeds with
  ! version 0 if no put is pending.
  subroutine wait_for_future(self, status, version)
    class(rostrum_future), intent(inout) :: self
    integer, intent(out) :: status
    integer(int64), intent(out), optional :: version
    integer(int64) :: committed_version

    status = rostrum_ok
    committed_version = 0
    if (c_associated(self%handle)) then
      status = rostrum_wait_for_future(self%handle, -1.0_c_double, committed_version)
    end if
    call rostrum_free_future(self%handle)
    self%handle = c_null_ptr
    if (present(version)) version = committed_version
  end subroutine

  subroutine request_object(client, name, out, object, status, version, step, newer_than, wait, &
      array, timeout, selection)
    type(rostrum_client), intent(in) :: client
    character(*), intent(in) :: name
    type(c_ptr), intent(in) :: out
    type(rostrum_object), intent(inout) :: object
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: version, step, newer_than
    logical, intent(in), optional :: wait
    character(*), intent(in), optional :: array
    real(real64), intent(in), optional :: timeout
    type(rostrum_box), target, intent(in), optional :: selection
    character(kind=c_char), allocatable, target :: array_name(:)
    type(c_get_options) :: options
    type(c_ptr) :: handle

    allocate (array_name, source=to_c_text(array))
    options = c_get_options(c_sizeof(options), to_c_integer(version), to_c_integer(step), &
      to_c_integer(newer_than), to_c_flag(wait), copy=0, out=out, array=c_null_ptr, &
      offset=rostrum_none, length=rostrum_none, selection=c_null_ptr, range_count=0)
    call describe_box(selection, options%selection, options%range_count)
    if (present(array)) options%array = c_loc(array_name)
    call free_object(object)
    handle = c_null_ptr
    status = rostrum_get(client%handle, to_c_text(name), options, to_c_timeout(timeout), handle)
    call assign_object(object, handle)
  end subroutine

  subroutine get_object(self, name, values, status, version, step, newer_than, wait, array, timeout, &
      selection)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: name
    type(rostrum_object), intent(inout) :: values
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: version, step, newer_than
    logical, intent(in), optional :: wait
    character(*), intent(in), optional :: array
    real(real64), intent(in), optional :: timeout
    type(rostrum_box), intent(in), optional :: selection

    call request_object(self, name, c_null_ptr, values, status, version, step, newer_than, wait, &
      array, timeout, selection)
  end subroutine

  subroutine get_arrays(self, name, values, status, version, step, newer_than, wait, array, info, &
      timeout, selection)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: name
    type(rostrum_arrays), target, intent(inout) :: values
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: version, step, newer_than
    logical, intent(in), optional :: wait
    character(*), intent(in), optional :: array
    type(rostrum_info), intent(out), optional :: info
    real(real64), intent(in), optional :: timeout
    type(rostrum_box), intent(in), optional :: selection
    type(c_array), allocatable, target :: descriptors(:)
    type(c_payload), target :: payload
    type(rostrum_object) :: object

    call validate_arrays(values, .true., status)
    if (status /= rostrum_ok) return
    call describe_arrays(values, descriptors, payload)
    call request_object(self, name, c_loc(payload), object, status, version, step, newer_than, &
      wait, array, timeout, selection)
    if (present(info)) info = object%rostrum_info
    call free_object(object)
  end subroutine

  subroutine free_object(self)
    class(rostrum_object), intent(inout) :: self

    call rostrum_free_object(rostrum_find_object(self%id))
    self%id = 0
    self%event_kind = rostrum_no_event
  end subroutine

  ! Not elemental, because that would disable the reallocation in `objects = [objects, object]`.
  subroutine copy_object(self, source)
    class(rostrum_object), intent(inout) :: self
    type(rostrum_object), intent(in) :: source
    type(c_ptr) :: handle, copy

    if (self%id == source%id .and. self%id /= 0) return
    handle = rostrum_find_object(source%id)
    copy = c_null_ptr
    if (c_associated(handle)) then
      if (rostrum_share_object(handle, copy) /= rostrum_ok) copy = c_null_ptr
    end if
    call assign_object(self, copy)
    self%rostrum_info = source%rostrum_info
    self%last_version = source%last_version
    self%delivery_count = source%delivery_count
    self%sequence = source%sequence
    if (allocated(source%pattern)) self%pattern = source%pattern
  end subroutine

  subroutine open_subscription(self, pattern, subscription, status, group, start_at_latest, &
      timeout, complete_steps, max_in_flight, ack_timeout, max_deliveries)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: pattern
    type(rostrum_subscription), intent(inout) :: subscription
    integer, intent(out) :: status
    character(*), intent(in), optional :: group
    logical, intent(in), optional :: start_at_latest, complete_steps
    integer(int64), intent(in), optional :: max_in_flight, max_deliveries
    real(real64), intent(in), optional :: timeout, ack_timeout
    character(kind=c_char), allocatable, target :: pattern_text(:), group_text(:)
    type(c_ptr), target :: patterns(1)
    type(c_subscribe_options) :: options

    allocate (pattern_text, source=to_c_text(pattern))
    allocate (group_text, source=to_c_text(group))
    patterns(1) = c_loc(pattern_text)
    options = c_subscribe_options(c_sizeof(options), c_loc(group_text), &
      to_c_flag(start_at_latest), copy=0, complete_steps=to_c_flag(complete_steps), &
      max_in_flight=to_c_integer(max_in_flight), ack_timeout=-1, &
      max_deliveries=to_c_integer(max_deliveries))
    if (present(ack_timeout)) options%ack_timeout = ack_timeout
    call close_subscription(subscription)
    status = rostrum_subscribe(self%handle, c_loc(patterns), 1_int64, options, &
      to_c_timeout(timeout), subscription%handle)
  end subroutine

  ! At the timeout, or once the subscription has ended, `event_kind` is rostrum_no_event.
  subroutine poll_event(self, event, status, timeout)
    class(rostrum_subscription), intent(in) :: self
    type(rostrum_object), intent(inout) :: event
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    call free_object(event)
    handle = c_null_ptr
    status = rostrum_poll_event(self%handle, to_c_timeout(timeout), handle)
    call assign_object(event, handle)
  end subroutine

  subroutine ack_event(self, event, status, timeout)
    class(rostrum_subscription), intent(in) :: self
    type(rostrum_object), intent(in) :: event
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    call get_object_handle(event, handle, status)
    if (status == rostrum_ok) status = rostrum_ack_event(self%handle, handle, to_c_timeout(timeout))
  end subroutine

  subroutine nack_event(self, event, status, timeout)
    class(rostrum_subscription), intent(in) :: self
    type(rostrum_object), intent(in) :: event
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    call get_object_handle(event, handle, status)
    if (status /= rostrum_ok) return
    status = rostrum_nack_event(self%handle, handle, to_c_timeout(timeout))
  end subroutine

  ! The client's flush waits for the acknowledgement, and returns its failure.
  subroutine ack_event_async(self, event, status, timeout)
    class(rostrum_subscription), intent(in) :: self
    type(rostrum_object), intent(in) :: event
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr) :: handle

    call get_object_handle(event, handle, status)
    if (status /= rostrum_ok) return
    status = rostrum_ack_event_async(self%handle, handle, to_c_timeout(timeout), c_null_ptr)
  end subroutine

  subroutine ack_many(self, events, status, timeout)
    class(rostrum_client), intent(in) :: self
    type(rostrum_object), intent(in) :: events(:)
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(c_ptr), allocatable :: handles(:)
    integer :: i

    allocate (handles(size(events)))
    do i = 1, size(events)
      call get_object_handle(events(i), handles(i), status)
      if (status /= rostrum_ok) return
    end do
    status = rostrum_ack_many(self%handle, handles, size(events, kind=int64), to_c_timeout(timeout))
  end subroutine

  logical function has_ended(self)
    class(rostrum_subscription), intent(in) :: self

    has_ended = rostrum_has_subscription_ended(self%handle) /= 0
  end function

  subroutine close_subscription(self)
    class(rostrum_subscription), intent(inout) :: self

    call rostrum_close_subscription(self%handle)
    self%handle = c_null_ptr
  end subroutine

  subroutine ack_version(self, name, version, group, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: name, group
    integer(int64), intent(in) :: version
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    status = rostrum_ack(self%handle, to_c_text(name), version, to_c_text(group), &
      to_c_timeout(timeout))
  end subroutine

  subroutine retire_version(self, name, version, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: name
    integer(int64), intent(in) :: version
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    status = rostrum_retire(self%handle, to_c_text(name), version, to_c_timeout(timeout))
  end subroutine

  ! `step` is the step to resume from, or rostrum_none at a first start.
  subroutine begin_run(self, stream, name_count, run, step, status, timeout, accept_loss)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: stream
    integer, intent(in) :: name_count
    integer(int64), intent(out) :: run, step
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    logical, intent(in), optional :: accept_loss
    type(c_run_options) :: options

    run = 0
    step = rostrum_none
    options = c_run_options(c_sizeof(options), to_c_flag(accept_loss))
    status = rostrum_begin_run_with_options(self%handle, to_c_text(stream), int(name_count, int64), &
      options, to_c_timeout(timeout), run, step)
  end subroutine

  ! `step` is rostrum_none if no step is complete.
  subroutine find_complete_step(self, pattern, name_count, step, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: pattern
    integer, intent(in) :: name_count
    integer(int64), intent(out) :: step
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    step = rostrum_none
    status = rostrum_find_complete_step(self%handle, to_c_text(pattern), int(name_count, int64), &
      to_c_timeout(timeout), step)
  end subroutine

  subroutine retire_after_step(self, pattern, step, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: pattern
    integer(int64), intent(in) :: step
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout

    status = rostrum_retire_after_step(self%handle, to_c_text(pattern), step, to_c_timeout(timeout))
  end subroutine

! The declarations of rostrum/c.h that the module `rostrum` uses.
module rostrum_c_interface
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: c_array
    type(c_ptr) :: name, dtype
    integer(c_int64_t) :: item_size, dimension_count
    type(c_ptr) :: shape, strides, data
    integer(c_int64_t) :: is_column_major
  end type

  type, bind(c) :: c_payload
    integer(c_int64_t) :: kind
    type(c_ptr) :: bytes
    integer(c_int64_t) :: byte_count
    type(c_ptr) :: arrays
    integer(c_int64_t) :: array_count
  end type

  type, bind(c) :: c_sequence
    integer(c_int64_t) :: source = 0, origin = 0, number = 0
  end type

  type, bind(c) :: c_object
    integer(c_int64_t) :: event_kind
    type(c_ptr) :: name
    integer(c_int64_t) :: version, last_version, step, size, checksum
    type(c_ptr) :: attributes
    type(c_payload) :: payload
    integer(c_int64_t) :: run
    type(c_sequence) :: sequence
    type(c_ptr) :: pattern
    integer(c_int64_t) :: delivery_count
  end type

  type, bind(c) :: c_stream_options
    integer(c_int64_t) :: struct_size
    type(c_ptr) :: until_consumed
    integer(c_int64_t) :: group_count, keep_last
    real(c_double) :: min_age
    integer(c_int64_t) :: tolerated_failures, is_durable_on_disk, max_bytes, keep_steps
  end type

  type, bind(c) :: c_put_options
    integer(c_int64_t) :: struct_size, step, sequence
    type(c_ptr) :: attributes
    integer(c_int64_t) :: run
    type(c_sequence) :: event_sequence = c_sequence()
    type(c_ptr) :: blocks = c_null_ptr
  end type

  type, bind(c) :: c_range
    integer(c_int64_t) :: start = 0, count = 0, step = 1
  end type

  type, bind(c) :: c_get_options
    integer(c_int64_t) :: struct_size, version, step, newer_than, wait, copy
    type(c_ptr) :: out, array
    integer(c_int64_t) :: offset, length
    type(c_ptr) :: selection
    integer(c_int64_t) :: range_count
  end type

  type, bind(c) :: c_key
    type(c_ptr) :: name
    integer(c_int64_t) :: version
  end type

  type, bind(c) :: c_subscribe_options
    integer(c_int64_t) :: struct_size
    type(c_ptr) :: group
    integer(c_int64_t) :: start_at_latest, copy, complete_steps, max_in_flight
    real(c_double) :: ack_timeout
    integer(c_int64_t) :: max_deliveries
  end type

  type, bind(c) :: c_block
    type(c_ptr) :: start = c_null_ptr, global_shape = c_null_ptr
    type(c_ptr) :: ghost_before = c_null_ptr, ghost_after = c_null_ptr
  end type

  type, bind(c) :: c_run_options
    integer(c_int64_t) :: struct_size, accept_loss
  end type

  type, bind(c) :: c_get_step_options
    integer(c_int64_t) :: struct_size, step, wait, name_count
  end type

  type, bind(c) :: c_subscribe_steps_options
    integer(c_int64_t) :: struct_size
    type(c_ptr) :: group
    integer(c_int64_t) :: reader_rank, reader_size, name_count
  end type

  type, bind(c) :: c_array_read
    type(c_ptr) :: array, selection
    integer(c_int64_t) :: range_count
    type(c_ptr) :: out, fill_value
    integer(c_int64_t) :: fill_value_size
    type(c_ptr) :: block_index = c_null_ptr
  end type

  interface
    pure integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function

    pure type(c_ptr) function get_c_error_message() bind(c, name="rostrum_get_error_message")
      import
    end function

    subroutine rostrum_set_error_message(message) bind(c)
      import
      character(kind=c_char), intent(in) :: message(*)
    end subroutine

    integer(c_int) function rostrum_connect(space, node, timeout, client) bind(c)
      import
      character(kind=c_char), intent(in) :: space(*), node(*)
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: client
    end function

    subroutine rostrum_close_client(client) bind(c)
      import
      type(c_ptr), value :: client
    end subroutine

    integer(c_int) function rostrum_flush_puts(client, timeout) bind(c)
      import
      type(c_ptr), value :: client
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_create_stream(client, stream, options, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: stream(*)
      type(c_stream_options), intent(in) :: options
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_close_stream(client, stream, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: stream(*)
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_put(client, name, payload, options, timeout, version) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_payload), intent(in) :: payload
      type(c_put_options), intent(in) :: options
      real(c_double), value :: timeout
      integer(c_int64_t), intent(inout) :: version
    end function

    integer(c_int) function rostrum_put_async(client, name, payload, options, timeout, future) &
        bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_payload), intent(in) :: payload
      type(c_put_options), intent(in) :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: future
    end function

    integer(c_int) function rostrum_wait_for_future(future, timeout, version) bind(c)
      import
      type(c_ptr), value :: future
      real(c_double), value :: timeout
      integer(c_int64_t), intent(inout) :: version
    end function

    subroutine rostrum_free_future(future) bind(c)
      import
      type(c_ptr), value :: future
    end subroutine

    integer(c_int) function rostrum_get(client, name, options, timeout, object) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      type(c_get_options), intent(in) :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: object
    end function

    integer(c_int) function rostrum_find_array(object, name, array) bind(c)
      import
      type(c_ptr), value :: object
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), intent(inout) :: array
    end function

    integer(c_int) function rostrum_copy_array(array, out) bind(c)
      import
      type(c_ptr), value :: array, out
    end function

    subroutine rostrum_free_object(object) bind(c)
      import
      type(c_ptr), value :: object
    end subroutine

    integer(c_int) function rostrum_share_object(object, copy) bind(c)
      import
      type(c_ptr), value :: object
      type(c_ptr), intent(inout) :: copy
    end function

    integer(c_int64_t) function rostrum_get_object_id(object) bind(c)
      import
      type(c_ptr), value :: object
    end function

    type(c_ptr) function rostrum_find_object(id) bind(c)
      import
      integer(c_int64_t), value :: id
    end function

    integer(c_int) function rostrum_subscribe(client, patterns, pattern_count, options, timeout, handle) &
        bind(c)
      import
      type(c_ptr), value :: client, patterns
      integer(c_int64_t), value :: pattern_count
      type(c_subscribe_options), intent(in) :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: handle
    end function

    integer(c_int) function rostrum_poll_event(subscription, timeout, event) bind(c)
      import
      type(c_ptr), value :: subscription
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: event
    end function

    integer(c_int) function rostrum_has_subscription_ended(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end function

    integer(c_int) function rostrum_ack_event(subscription, event, timeout) bind(c)
      import
      type(c_ptr), value :: subscription, event
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_nack_event(subscription, event, timeout) bind(c)
      import
      type(c_ptr), value :: subscription, event
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_ack_event_async(subscription, event, timeout, future) bind(c)
      import
      type(c_ptr), value :: subscription, event, future
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_ack_many(client, events, event_count, timeout) bind(c)
      import
      type(c_ptr), value :: client
      type(c_ptr), intent(in) :: events(*)
      integer(c_int64_t), value :: event_count
      real(c_double), value :: timeout
    end function

    subroutine rostrum_close_subscription(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end subroutine

    integer(c_int) function rostrum_ack(client, name, version, group, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*), group(*)
      integer(c_int64_t), value :: version
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_retire(client, name, version, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: version
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_get_many(client, keys, key_count, options, timeout, objects, &
        statuses) bind(c)
      import
      type(c_ptr), value :: client, options, statuses
      type(c_key), intent(in) :: keys(*)
      integer(c_int64_t), value :: key_count
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: objects(*)
    end function

    integer(c_int) function rostrum_list_versions(client, pattern, iterator) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: pattern(*)
      type(c_ptr), intent(inout) :: iterator
    end function

    integer(c_int) function rostrum_get_next_version(iterator, timeout, object) bind(c)
      import
      type(c_ptr), value :: iterator
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: object
    end function

    subroutine rostrum_free_version_iterator(iterator) bind(c)
      import
      type(c_ptr), value :: iterator
    end subroutine

    integer(c_int) function rostrum_retire_all(client, pattern, timeout, retired_count) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: pattern(*)
      real(c_double), value :: timeout
      integer(c_int64_t), intent(inout) :: retired_count
    end function

    integer(c_int) function rostrum_begin_run_with_options(client, stream, name_count, options, &
        timeout, run, step) bind(c)
      import
      type(c_run_options), intent(in) :: options
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: stream(*)
      integer(c_int64_t), value :: name_count
      real(c_double), value :: timeout
      integer(c_int64_t), intent(inout) :: run, step
    end function

    integer(c_int) function rostrum_find_complete_step(client, pattern, name_count, timeout, step) &
        bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: pattern(*)
      integer(c_int64_t), value :: name_count
      real(c_double), value :: timeout
      integer(c_int64_t), intent(inout) :: step
    end function

    integer(c_int) function rostrum_retire_after_step(client, pattern, step, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: pattern(*)
      integer(c_int64_t), value :: step
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_get_step(client, stream, options, timeout, step) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: stream(*)
      type(c_get_step_options), intent(in) :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: step
    end function

    subroutine rostrum_free_step(step) bind(c)
      import
      type(c_ptr), value :: step
    end subroutine

    integer(c_int) function rostrum_describe_step(step, number, run, name_count) bind(c)
      import
      type(c_ptr), value :: step
      integer(c_int64_t), intent(inout) :: number
      integer(c_int64_t), intent(inout) :: run
      integer(c_int64_t), intent(inout) :: name_count
    end function

    integer(c_int) function rostrum_get_step_version(step, index, object) bind(c)
      import
      type(c_ptr), value :: step
      integer(c_int64_t), value :: index
      type(c_ptr), intent(inout) :: object
    end function

    integer(c_int) function rostrum_get_step_object(step, name, options, timeout, object) bind(c)
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: name(*)
      type(c_ptr), value :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: object
    end function

    integer(c_int) function rostrum_list_step_arrays(step, array, timeout, object) bind(c)
      import
      type(c_ptr), value :: step
      character(kind=c_char), intent(in) :: array(*)
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: object
    end function

    integer(c_int) function rostrum_read_step(step, reads, read_count, timeout, objects) bind(c)
      import
      type(c_ptr), value :: step
      type(c_array_read), intent(in) :: reads(*)
      integer(c_int64_t), value :: read_count
      real(c_double), value :: timeout
      type(c_ptr), value :: objects
    end function

    integer(c_int) function rostrum_ack_step(step, timeout) bind(c)
      import
      type(c_ptr), value :: step
      real(c_double), value :: timeout
    end function

    integer(c_int) function rostrum_subscribe_steps(client, stream, options, timeout, handle) bind(c)
      import
      type(c_ptr), value :: client
      character(kind=c_char), intent(in) :: stream(*)
      type(c_subscribe_steps_options), intent(in) :: options
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: handle
    end function

    integer(c_int) function rostrum_poll_step(subscription, timeout, step) bind(c)
      import
      type(c_ptr), value :: subscription
      real(c_double), value :: timeout
      type(c_ptr), intent(inout) :: step
    end function

    integer(c_int) function rostrum_has_step_subscription_ended(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end function

    integer(c_int64_t) function rostrum_count_retired_steps(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end function

    integer(c_int64_t) function rostrum_count_incomplete_steps(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end function

    subroutine rostrum_close_step_subscription(subscription) bind(c)
      import
      type(c_ptr), value :: subscription
    end subroutine
  end interface
end module

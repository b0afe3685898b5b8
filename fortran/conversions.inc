  ! Returns a NUL-terminated string, which is empty if `text` is absent.
  pure function to_c_text(text) result(characters)
    character(*), intent(in), optional :: text
    character(kind=c_char), allocatable :: characters(:)

    if (present(text)) then
      allocate (characters, source=transfer(trim(text)//achar(0), [achar(0)]))
    else
      allocate (characters, source=[achar(0)])
    end if
  end function

  subroutine read_c_text(address, text)
    type(c_ptr), intent(in) :: address
    character(:), allocatable, intent(out) :: text
    character(kind=c_char), pointer :: characters(:)

    call c_f_pointer(address, characters, [strlen(address)])
    allocate (character(size(characters)) :: text)
    if (len(text) > 0) text(:) = transfer(characters, text)
  end subroutine

  pure integer(int64) function to_c_integer(value)
    integer(int64), intent(in), optional :: value

    to_c_integer = rostrum_none
    if (present(value)) to_c_integer = value
  end function

  ! `sequence` is an integer or an event's sequence. The library refuses the -1 of another type.
  subroutine set_sequence(options, sequence)
    type(c_put_options), intent(inout) :: options
    class(*), intent(in) :: sequence

    select type (sequence)
    type is (rostrum_sequence)
      options%event_sequence = sequence%fields
    type is (integer(int64))
      options%sequence = sequence
    type is (integer(int32))
      options%sequence = sequence
    class default
      options%sequence = -1
    end select
  end subroutine

  pure integer(int64) function to_c_flag(value)
    logical, intent(in), optional :: value

    to_c_flag = 0
    if (present(value)) to_c_flag = merge(1, 0, value)
  end function

  pure real(c_double) function to_c_timeout(timeout)
    real(real64), intent(in), optional :: timeout

    to_c_timeout = 60
    if (present(timeout)) to_c_timeout = timeout
  end function

  ! The library refuses the step 0, which also stands for arguments of unequal sizes.
  pure function make_box_int64(first, last, stride) result(box)
    integer(int64), intent(in) :: first(:), last(:)
    integer(int64), intent(in), optional :: stride(:)
    type(rostrum_box) :: box
    integer(int64) :: steps(size(first))
    integer :: axis

    steps = 1
    if (present(stride)) then
      steps = 0
      if (size(stride) == size(first)) steps = stride
    end if
    if (size(last) /= size(first)) steps = 0
    allocate (box%ranges(size(first)))
    do axis = 1, size(first)
      box%ranges(axis) = c_range(first(axis) - 1, 0, steps(axis))
      if (steps(axis) == 0) cycle
      box%ranges(axis)%count = max((last(axis) - first(axis) + steps(axis)) / steps(axis), 0_int64)
    end do
  end function

  pure function make_box_int32(first, last, stride) result(box)
    integer(int32), intent(in) :: first(:), last(:)
    integer(int32), intent(in), optional :: stride(:)
    type(rostrum_box) :: box

    if (present(stride)) then
      box = make_box_int64(int(first, int64), int(last, int64), int(stride, int64))
    else
      box = make_box_int64(int(first, int64), int(last, int64))
    end if
  end function

  ! `address` points into `box`. It is null if the box is absent, or has no range.
  subroutine describe_box(box, address, range_count)
    type(rostrum_box), target, intent(in), optional :: box
    type(c_ptr), intent(out) :: address
    integer(c_int64_t), intent(out) :: range_count

    address = c_null_ptr
    range_count = 0
    if (.not. present(box)) return
    if (allocated(box%ranges)) range_count = size(box%ranges)
    if (range_count > 0) address = c_loc(box%ranges)
  end subroutine

  ! Returns the index of the first element, moved by one along `axis` if that exists.
  pure function get_neighbor_index(lower_bounds, upper_bounds, axis) result(neighbor)
    integer(int64), intent(in) :: lower_bounds(:), upper_bounds(:)
    integer, intent(in) :: axis
    integer(int64) :: neighbor(size(lower_bounds))

    neighbor = lower_bounds
    if (axis > 0) neighbor(axis) = min(lower_bounds(axis) + 1, upper_bounds(axis))
  end function

  ! `addresses` locates the first element and its neighbors. Their distances are the strides, so an
  ! array section needs no temporary copy.
  subroutine append_entry(arrays, name, dtype, item_size, lengths, addresses)
    type(rostrum_arrays), intent(inout) :: arrays
    character(*), intent(in) :: name, dtype
    integer, intent(in) :: item_size
    integer(int64), intent(in) :: lengths(:)
    type(c_ptr), intent(in) :: addresses(0:)
    type(array_entry) :: entry
    type(array_entry), allocatable :: entries(:)
    integer(int8), allocatable :: copy(:)
    integer :: i

    allocate (entry%name, source=to_c_text(name))
    allocate (entry%dtype, source=to_c_text(dtype))
    allocate (entry%shape, source=lengths)
    allocate (entry%strides, source=transfer(addresses(1:), lengths) - transfer(addresses(0), 0_int64))
    entry%item_size = item_size
    entry%data = addresses(0)
    if (.not. allocated(arrays%entries)) allocate (arrays%entries(1))
    if (arrays%entry_count == size(arrays%entries)) then
      allocate (entries(2 * arrays%entry_count))
      do i = 1, arrays%entry_count
        call move_alloc(arrays%entries(i)%copy, copy)
        entries(i) = arrays%entries(i)
        call move_alloc(copy, entries(i)%copy)
      end do
      call move_alloc(entries, arrays%entries)
    end if
    arrays%entry_count = arrays%entry_count + 1
    arrays%entries(arrays%entry_count) = entry
  end subroutine

  ! Appends an entry that owns its elements, which the caller stores at `address`.
  subroutine append_copy_entry(arrays, name, dtype, item_size, lengths, address)
    type(rostrum_arrays), target, intent(inout) :: arrays
    character(*), intent(in) :: name, dtype
    integer, intent(in) :: item_size
    integer(int64), intent(in) :: lengths(:)
    type(c_ptr), intent(out) :: address
    type(array_entry), pointer :: entry

    call append_entry(arrays, name, dtype, item_size, lengths, [c_null_ptr])
    entry => arrays%entries(arrays%entry_count)
    allocate (entry%copy(max(item_size * product(lengths), 1_int64)))
    address = c_loc(entry%copy)
  end subroutine

  ! For a part of each element of an array, such as particles%y or z%im, gfortran passes a pointer
  ! argument the address of the whole element, and any other argument a temporary copy. Only the
  ! span in its array descriptor, which is the size of that element, reveals such an argument.
  subroutine check_descriptor(entry, descriptor)
    type(array_entry), intent(inout) :: entry
    integer(int64), intent(in) :: descriptor(:)
    integer, parameter :: span_index = 5

    if (index(compiler_version(), "GCC") /= 1 .or. .not. c_associated(entry%data)) return
    entry%has_valid_address = descriptor(span_index) == entry%item_size
  end subroutine

  integer(c_int) function make_argument_error(message)
    character(*), intent(in) :: message

    call rostrum_set_error_message(to_c_text(message))
    make_argument_error = rostrum_invalid_argument
  end function

  function describe_entry(entry) result(description)
    type(array_entry), intent(in) :: entry
    character(size(entry%name) + 7) :: description

    description = 'array "'//transfer(entry%name, repeat(" ", size(entry%name) - 1))//'"'
  end function

  subroutine validate_arrays(arrays, is_output, status)
    type(rostrum_arrays), intent(in) :: arrays
    logical, intent(in) :: is_output
    integer, intent(out) :: status
    integer :: i

    status = rostrum_ok
    do i = 1, arrays%entry_count
      if (.not. arrays%entries(i)%has_valid_address) then
        status = make_argument_error(describe_entry(arrays%entries(i))//' is a component of an array, ' &
          //"such as particles%y, whose address gfortran does not pass to add; use add_copy for a " &
          //"put, and get it by itself with array=")
      else if (is_output .and. allocated(arrays%entries(i)%copy)) then
        status = make_argument_error(describe_entry(arrays%entries(i)) &
          //" comes from add_copy, so a get cannot fill it")
      end if
    end do
  end subroutine

  ! `payload` points to `descriptors`, which point into `arrays`.
  subroutine describe_arrays(arrays, descriptors, payload)
    type(rostrum_arrays), target, intent(in) :: arrays
    type(c_array), allocatable, target, intent(out) :: descriptors(:)
    type(c_payload), intent(out) :: payload
    type(array_entry), pointer :: entry
    integer :: i

    payload = c_payload(arrays%payload_kind, c_null_ptr, 0, c_null_ptr, 0)
    if (.not. allocated(arrays%entries)) return
    allocate (descriptors(arrays%entry_count))
    do i = 1, size(descriptors)
      entry => arrays%entries(i)
      descriptors(i) = c_array(c_loc(entry%name), c_loc(entry%dtype), entry%item_size, &
        size(entry%shape), c_loc(entry%shape), c_loc(entry%strides), entry%data, is_column_major=1)
      if (.not. allocated(entry%copy)) cycle
      descriptors(i)%strides = c_null_ptr
      descriptors(i)%data = c_loc(entry%copy)
    end do
    payload%arrays = c_loc(descriptors)
    payload%array_count = size(descriptors)
  end subroutine

  ! Replaces the contents of `object` with `handle`, which may be null.
  subroutine assign_object(object, handle)
    type(rostrum_object), intent(inout) :: object
    type(c_ptr), intent(in) :: handle
    type(c_object), pointer :: fields

    call free_object(object)
    if (.not. c_associated(handle)) return
    call c_f_pointer(handle, fields)
    object%id = rostrum_get_object_id(handle)
    object%event_kind = int(fields%event_kind)
    object%version = fields%version
    object%last_version = fields%last_version
    object%delivery_count = fields%delivery_count
    object%sequence%fields = fields%sequence
    object%step = fields%step
    object%size = fields%size
    object%checksum = fields%checksum
    object%run = fields%run
    call read_c_text(fields%name, object%name)
    call read_c_text(fields%attributes, object%attrs)
    call read_c_text(fields%pattern, object%pattern)
  end subroutine

  subroutine get_object_handle(object, handle, status)
    type(rostrum_object), intent(in) :: object
    type(c_ptr), intent(out) :: handle
    integer, intent(out) :: status

    handle = rostrum_find_object(object%id)
    status = rostrum_ok
    if (c_associated(handle)) return
    status = make_argument_error("the object is empty, or is an alias of one that has been freed " &
      //"or has received another version")
  end subroutine

  ! `array` is one of the arrays of the object `handle`.
  integer(c_int) function count_blocks(handle, array)
    type(c_ptr), intent(in) :: handle, array
    type(c_object), pointer :: object
    type(c_array), pointer :: fields, all_fields(:)
    character(kind=c_char), pointer :: name(:), other_name(:)
    integer :: i

    call c_f_pointer(handle, object)
    call c_f_pointer(object%payload%arrays, all_fields, [object%payload%array_count])
    call c_f_pointer(array, fields)
    call c_f_pointer(fields%name, name, [strlen(fields%name)])
    count_blocks = 0
    do i = 1, size(all_fields)
      if (strlen(all_fields(i)%name) /= size(name)) cycle
      call c_f_pointer(all_fields(i)%name, other_name, shape(name))
      if (all(other_name == name)) count_blocks = count_blocks + 1
    end do
  end function

  ! If the array has another rank, `lengths` is zero, and copy_array reports the two shapes.
  subroutine find_array(object, name, array, lengths, status)
    type(rostrum_object), intent(in) :: object
    character(*), intent(in), optional :: name
    type(c_ptr), intent(out) :: array
    integer(int64), intent(out) :: lengths(:)
    integer, intent(out) :: status
    type(c_array), pointer :: fields
    integer(c_int64_t), pointer :: stored_lengths(:)
    type(c_ptr) :: handle

    lengths = 0
    array = c_null_ptr
    call get_object_handle(object, handle, status)
    if (status == rostrum_ok) status = rostrum_find_array(handle, to_c_text(name), array)
    if (status /= rostrum_ok) return
    if (count_blocks(handle, array) > 1) then
      status = make_argument_error('the array has several blocks in "'//object%name &
        //'"; read the global array from its step')
      return
    end if
    call c_f_pointer(array, fields)
    if (fields%dimension_count == 0) lengths = 1
    if (fields%dimension_count /= size(lengths)) return
    call c_f_pointer(fields%shape, stored_lengths, shape(lengths))
    lengths = stored_lengths
  end subroutine

  subroutine copy_array(source, destination, status)
    type(c_ptr), intent(in) :: source
    type(rostrum_arrays), target, intent(in) :: destination
    integer, intent(out) :: status
    type(c_array), allocatable, target :: descriptors(:)
    type(c_payload) :: payload

    call describe_arrays(destination, descriptors, payload)
    status = rostrum_copy_array(source, payload%arrays)
  end subroutine

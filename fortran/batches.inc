  ! Unlike those of a get, the objects are copies, so a large batch does not occupy the node's RAM.
  subroutine get_many(self, names, objects, status, versions, statuses, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: names(:)
    type(rostrum_object), intent(inout) :: objects(:)
    integer, intent(out) :: status
    integer(int64), intent(in), optional :: versions(:)
    integer, intent(out), optional :: statuses(:)
    real(real64), intent(in), optional :: timeout
    character(kind=c_char), allocatable, target :: texts(:, :)
    integer(c_int), allocatable, target :: codes(:)
    type(c_key), allocatable :: keys(:)
    type(c_ptr), allocatable :: handles(:)
    type(c_ptr) :: codes_address
    logical :: has_equal_sizes
    integer :: i

    has_equal_sizes = size(objects) == size(names)
    if (present(versions)) has_equal_sizes = has_equal_sizes .and. size(versions) == size(names)
    if (present(statuses)) has_equal_sizes = has_equal_sizes .and. size(statuses) == size(names)
    allocate (texts(len(names) + 1, size(names)), keys(size(names)), codes(size(names) + 1))
    allocate (handles(size(objects)))
    handles(:) = c_null_ptr
    if (has_equal_sizes) then
      do i = 1, size(names)
        texts(:len_trim(names(i)) + 1, i) = to_c_text(names(i))
        keys(i) = c_key(c_loc(texts(1, i)), rostrum_none)
        if (present(versions)) keys(i)%version = versions(i)
      end do
      codes_address = c_null_ptr
      if (present(statuses)) codes_address = c_loc(codes)
      status = rostrum_get_many(self%handle, keys, size(names, kind=int64), c_null_ptr, &
        to_c_timeout(timeout), handles, codes_address)
    else
      status = rostrum_invalid_argument
      call rostrum_set_error_message(to_c_text("objects, versions and statuses must have the size of names"))
    end if
    do i = 1, size(objects)
      call assign_object(objects(i), handles(i))
    end do
    if (.not. present(statuses)) return
    statuses = status
    if (status == rostrum_ok) statuses = codes(:size(names))
  end subroutine

  ! `timeout` applies to each page of the listing. After an error, `infos` is empty.
  subroutine list_versions(self, pattern, infos, status, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: pattern
    type(rostrum_info), allocatable, intent(out) :: infos(:)
    integer, intent(out) :: status
    real(real64), intent(in), optional :: timeout
    type(rostrum_object) :: object
    type(c_ptr) :: iterator, handle
    integer :: info_count

    allocate (infos(0))
    info_count = 0
    iterator = c_null_ptr
    status = rostrum_list_versions(self%handle, to_c_text(pattern), iterator)
    do while (status == rostrum_ok)
      handle = c_null_ptr
      status = rostrum_get_next_version(iterator, to_c_timeout(timeout), handle)
      call assign_object(object, handle)
      if (.not. c_associated(handle)) exit
      if (info_count == size(infos)) call resize_infos(infos, 2*info_count + 64)
      info_count = info_count + 1
      infos(info_count) = object%rostrum_info
    end do
    call rostrum_free_version_iterator(iterator)
    call resize_infos(infos, merge(info_count, 0, status == rostrum_ok))
  end subroutine

  subroutine resize_infos(infos, new_size)
    type(rostrum_info), allocatable, intent(inout) :: infos(:)
    integer, intent(in) :: new_size
    type(rostrum_info), allocatable :: resized(:)
    integer :: i

    allocate (resized(new_size))
    do i = 1, min(new_size, size(infos))
      resized(i) = infos(i)
    end do
    call move_alloc(resized, infos)
  end subroutine

  subroutine retire_all(self, pattern, status, retired_count, timeout)
    class(rostrum_client), intent(in) :: self
    character(*), intent(in) :: pattern
    integer, intent(out) :: status
    integer(int64), intent(out), optional :: retired_count
    real(real64), intent(in), optional :: timeout
    integer(int64) :: version_count

    version_count = 0
    status = rostrum_retire_all(self%handle, to_c_text(pattern), to_c_timeout(timeout), version_count)
    if (present(retired_count)) retired_count = version_count
  end subroutine

! Writes an array with ghost cells through ADIOS2's Fortran module. Usage: fortran_writer ENGINE NAME
program fortran_writer
  use, intrinsic :: iso_fortran_env
  use adios2
  implicit none
  type(adios2_adios) :: adios
  type(adios2_io) :: io
  type(adios2_engine) :: engine
  type(adios2_variable) :: variable
  character(20) :: engine_type, name
  real(real64) :: cells(0:8, 0:7)
  integer :: i, step, status

  call get_command_argument(1, engine_type)
  call get_command_argument(2, name)
  call adios2_init(adios, status)
  call adios2_declare_io(io, adios, "output", status)
  call adios2_set_engine(io, trim(engine_type), status)
  call adios2_define_variable(variable, io, "field", adios2_type_dp, 2, [7_int64, 6_int64], &
    [0_int64, 0_int64], [7_int64, 6_int64], .false., status)
  call adios2_set_memory_selection(variable, 2, [1_int64, 1_int64], shape(cells, int64), status)
  call adios2_open(engine, io, trim(name), adios2_mode_write, status)
  do step = 1, 2
    cells = reshape([(i*step, i = 1, size(cells))], shape(cells))
    call adios2_begin_step(engine, status)
    call adios2_put(engine, variable, cells, status)
    call adios2_end_step(engine, status)
    if (status /= 0) error stop 1
  end do
  call adios2_close(engine, status)
  call adios2_finalize(adios, status)
end program

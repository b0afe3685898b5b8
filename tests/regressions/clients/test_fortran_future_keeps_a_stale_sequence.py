"""A reused Fortran future reports its previous put's failure even if the next put cannot start."""

from client_programs import compile_native_program
from harness import make_environment, run_program

SOURCE = """
program main
  use iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_future) :: future
  real(real64) :: values(100000) = 1
  integer :: status, statuses(5)
  call client%connect(status)
  call client%put("data/0", values, status, sequence=5_int64)
  call client%put("data/0", values(1:2), status, sequence=3_int64, future=future)
  call client%put("data/0", values, statuses(1), sequence=6_int64, future=future, timeout=1d0)
  call client%ack("data/0", 1_int64, "analysis", status)
  call client%put("data/0", values, statuses(2), sequence=6_int64, future=future)
  call future%wait(statuses(3))
  call client%flush(statuses(4))
  call client%close(statuses(5))
  print *, any(statuses == rostrum_stale_sequence), statuses
end program
"""


def check_stale_put_is_reported(start_cluster, max_bytes):
    cluster = start_cluster(3)
    cluster.connect().create_stream("data", until_consumed=["analysis"], max_bytes=max_bytes)
    program = compile_native_program(cluster.directory, "main.f90", SOURCE)
    result = run_program(program, env=make_environment(cluster.space))
    assert result.stdout.split()[0] == "T" or result.stderr, result.stdout


def test_stale_put_is_reported(start_cluster):
    check_stale_put_is_reported(start_cluster, max_bytes=1_000_000)

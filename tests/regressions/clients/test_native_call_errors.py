"""C and Fortran calls with unusual arguments, after an error, and in a cancelled thread."""

from client_programs import compile_native_program
from harness import make_environment, run_program

C_PRELUDE = """
#include <assert.h>
#include <pthread.h>
#include <rostrum/c.h>
#include <unistd.h>

static rostrum_client* client;
static const char* name;
static void run_test(void);

int main(int argument_count, char** arguments) {
  name = arguments[1];
  assert(rostrum_connect(NULL, NULL, 60, &client) == ROSTRUM_OK);
  run_test();
}
"""


def run_source(cluster, directory, name, source, file_name="main.c"):
    program = compile_native_program(directory, file_name, source)
    run_program(program, name, env=make_environment(cluster.space), timeout=60)


def test_negative_timeout_is_refused(shared_cluster, stream, tmp_path):
    source = """
static void run_test(void) {
  assert(rostrum_connect(NULL, "absent", -0.001, &client) == ROSTRUM_INVALID_ARGUMENT);
}
"""
    run_source(shared_cluster, tmp_path, stream, C_PRELUDE + source)


def test_python_reads_an_array_name_that_is_not_utf8(shared_cluster, stream, tmp_path):
    source = r"""
static void run_test(void) {
  const double value = 1;
  const rostrum_array array = {"temp\351rature", "<f8", 8, 0, NULL, NULL, &value, 0};
  const rostrum_payload payload = {ROSTRUM_NAMED_ARRAYS, NULL, 0, &array, 1};
  assert(rostrum_put(client, name, &payload, NULL, 60, NULL) == ROSTRUM_OK);
}
"""
    run_source(shared_cluster, tmp_path, stream, C_PRELUDE + source)
    assert shared_cluster.connect().get(stream).data == {"temp\udce9rature": 1}


def test_handles_stay_usable_after_pthread_cancel(shared_cluster, stream, tmp_path):
    source = """
static void* poll_without_timeout(void* subscription) {
  rostrum_object* event;
  rostrum_poll_event(subscription, ROSTRUM_NO_TIMEOUT, &event);
  return NULL;
}

static void run_test(void) {
  rostrum_subscription* subscription;
  assert(rostrum_subscribe(client, &name, 1, NULL, 60, &subscription) == ROSTRUM_OK);
  for (int version = 1; version <= 5; ++version) {
    pthread_t thread;
    void* result;
    pthread_create(&thread, NULL, poll_without_timeout, subscription);
    usleep(30000 * (version - 1));
    pthread_cancel(thread);
    pthread_join(thread, &result);
    assert(result == PTHREAD_CANCELED);

    const rostrum_payload payload = {ROSTRUM_BYTES, "x", 1, NULL, 0};
    rostrum_object* event;
    assert(rostrum_put(client, name, &payload, NULL, 20, NULL) == ROSTRUM_OK);
    assert(rostrum_poll_event(subscription, 20, &event) == ROSTRUM_OK);
    assert(event != NULL && event->version == version);
  }
}
"""
    run_source(shared_cluster, tmp_path, stream, C_PRELUDE + source)


def test_fortran_put_starts_although_the_previous_one_failed(shared_cluster, stream, tmp_path):
    source = """
program producer
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_future) :: future
  character(200) :: name
  integer(int64) :: step
  integer :: status

  call get_command_argument(1, name)
  call client%connect(status)
  do step = 1, 3
    call client%put(name, [step], status, step=step, sequence=step, future=future)
    if (status /= merge(rostrum_already_exists, rostrum_ok, step == 2)) error stop 1
  end do
  call client%close(status)
  if (status /= rostrum_ok) error stop 2
end program
"""
    client = shared_cluster.connect()
    client.put(stream, b"before the restart", step=1, sequence=1)
    run_source(shared_cluster, tmp_path, stream, source, "main.f90")
    assert [client.stat(stream, version).step for version in (1, 2, 3)] == [1, 2, 3]


def test_fortran_put_does_not_report_earlier_backpressure_as_its_own(
    shared_cluster, stream, tmp_path
):
    source = """
program producer
  use, intrinsic :: iso_fortran_env
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_future) :: future
  character(200) :: name
  integer(int64) :: values(1000) = 0
  integer :: status, attempt

  call get_command_argument(1, name)
  call client%connect(status)
  call client%put(name, values, status, step=1_int64, timeout=3.0_real64, future=future)
  if (status /= rostrum_ok) error stop 1
  do attempt = 1, 2
    call client%put(name, values(:1), status, step=2_int64, future=future)
    if (status /= rostrum_cancelled) error stop 2
  end do
  call future%wait(status)
  if (status /= rostrum_backpressure) error stop 5
  call client%put(name, values(:1), status, step=2_int64, future=future)
  if (status /= rostrum_ok) error stop 3
  call client%close(status)
  if (status /= rostrum_ok) error stop 4
end program
"""
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=20_000)
    client.put(stream, bytes(15_000))
    run_source(shared_cluster, tmp_path, stream, source, "main.f90")
    assert client.stat(stream).version == 2


def test_fortran_reads_a_number_as_one_element(shared_cluster, stream, tmp_path):
    source = """
program reader
  use rostrum
  implicit none
  type(rostrum_client) :: client
  type(rostrum_object) :: object
  character(200) :: name
  real(8) :: time(1)
  real(8), allocatable :: values(:)
  integer :: status

  call get_command_argument(1, name)
  call client%connect(status)
  call client%get(name, time, status, array="time")
  if (status /= rostrum_ok .or. nint(time(1)) /= 3) error stop 1
  call client%get(name, object, status)
  call object%read(values, status, array="time")
  if (status /= rostrum_ok .or. nint(sum(values)) /= 3) error stop 2
end program
"""
    shared_cluster.connect().put(stream, {"time": 3.0})
    run_source(shared_cluster, tmp_path, stream, source, "main.f90")


def test_cancelled_put_stops_waiting_for_capacity(shared_cluster, stream, tmp_path):
    source = """
static const char data[1000];
static const rostrum_payload large_payload = {ROSTRUM_BYTES, data, sizeof data, NULL, 0};

static void* put_without_timeout(void* unused) {
  rostrum_put(client, name, &large_payload, NULL, ROSTRUM_NO_TIMEOUT, NULL);
  return NULL;
}

static void run_test(void) {
  assert(rostrum_put(client, name, &large_payload, NULL, 20, NULL) == ROSTRUM_OK);
  pthread_t thread;
  void* result;
  pthread_create(&thread, NULL, put_without_timeout, NULL);
  usleep(300000);
  pthread_cancel(thread);
  pthread_join(thread, &result);
  assert(result == PTHREAD_CANCELED);

  const rostrum_payload payload = {ROSTRUM_BYTES, "x", 1, NULL, 0};
  assert(rostrum_put(client, name, &payload, NULL, 10, NULL) == ROSTRUM_OK);
}
"""
    shared_cluster.connect().create_stream(stream, max_bytes=1500)
    run_source(shared_cluster, tmp_path, stream, C_PRELUDE + source)

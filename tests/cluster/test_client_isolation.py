"""The client in processes with closed descriptors, overruns, limits, signals and early exits."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import rostrum
from harness import EXECUTABLE, make_environment, run_program, wait_until


def run_script(cluster, script, *arguments):
    script = f"import os, sys, numpy as np, rostrum\n{script}"
    return run_program(
        sys.executable, "-c", script, *arguments, env=make_environment(cluster.space)
    )


@contextlib.contextmanager
def handle_cpu_timer(handler, interval):
    previous_handler = signal.signal(signal.SIGPROF, lambda *_: handler())
    signal.setitimer(signal.ITIMER_PROF, interval)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, signal.SIG_IGN)  # Discards a pending signal.
        signal.signal(signal.SIGPROF, previous_handler)


def test_output_to_closed_descriptors_changes_no_object(start_cluster, tmp_path):
    cluster = start_cluster(1, tolerated_failures=0, disk=0)
    client = cluster.connect()
    expected = [os.urandom(4_000_000) for _ in range(4)]
    for index, data in enumerate(expected):
        client.put(f"field/{index}", data)
    command = [EXECUTABLE, "get", "field/3", "-o", tmp_path / "output", "--space", cluster.space]
    for redirection in (">&- 2>&-", "<&- 2>&-", "<&- >&- 2>&-"):
        run_program("bash", "-c", f'"$@" {redirection}', "-", *command)
    assert (tmp_path / "output").read_bytes() == expected[3]
    script = """
import ctypes
os.closerange(1, 3)
client = rostrum.connect()
for descriptor in (1, 2):
    ctypes.CDLL(None).write(descriptor, bytes(60_000_000), 60_000_000)
client.get("field/3")
"""
    run_script(cluster, script)
    assert all(client.get(f"field/{index}").data == data for index, data in enumerate(expected))


def test_closed_standard_streams_are_not_empty_files(shared_cluster, stream):
    shared_cluster.connect().put(stream, b"a")
    for command in (f"rostrum put {stream} - <&-", f"rostrum get {stream} -o - >&-"):
        result = run_program(
            "bash", "-c", command, env=make_environment(shared_cluster.space), check=False
        )
        assert "Bad file descriptor" in result.stderr
    assert shared_cluster.connect().stat(stream).version == 1


def test_no_array_can_border_a_writable_mapping_of_the_arena(shared_cluster, stream):
    script = """
client = rostrum.connect()
writer = client.allocate(sys.argv[1], 1_000_000, "f8")
mappings = [line.split() for line in open("/proc/self/maps")]
for index, fields in enumerate(mappings):
    if fields[1] == "rw-s":
        for address_range, permissions, *_ in (mappings[index - 1], mappings[index + 1]):
            start, end = (int(address, 16) for address in address_range.split("-"))
            print(permissions == "rw-s" or (permissions == "---p" and end - start >= 8 << 20))
"""
    assert set(run_script(shared_cluster, script, stream).stdout.split()) == {"True"}


def test_client_without_address_space_for_the_arena_uses_tcp(start_cluster):
    script = """
import resource
size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + 400_000_000
resource.setrlimit(resource.RLIMIT_AS, (size, size))
client = rostrum.connect(timeout=15)
client.put("field", np.ones(1_000_000))
print(client.get("field", copy=False).data.sum())
"""
    assert (
        run_script(start_cluster(1, tolerated_failures=0, ram="400MB"), script).stdout
        == "1000000.0\n"
    )


def test_closed_clients_leave_no_threads(shared_cluster, stream):
    shared_cluster.connect().create_stream(stream, keep_last=1)
    initial_count = len(os.listdir("/proc/self/task"))
    for _ in range(20):
        with shared_cluster.connect() as client:
            client.put_async(stream, bytes(4_200_000))
    # Idle threads exit by themselves after 10 s.
    wait_until(lambda: len(os.listdir("/proc/self/task")) <= initial_count, timeout=8)


@pytest.mark.parametrize(
    "call", ["put_versions()", "threading.Timer(0.2, put_versions).start()"], ids=["main", "thread"]
)
def test_forked_worker_finishes_its_puts_and_prints_failures(shared_cluster, stream, call):
    script = f"""
import multiprocessing, threading
client = rostrum.connect()
def put_versions():
    for index in range(21):
        client.put_async(sys.argv[1], bytes(100_000), sequence=min(index, 19))
multiprocessing.get_context("fork").Process(target=lambda: {call}).start()
"""
    (line,) = run_script(shared_cluster, script, stream).stderr.splitlines()
    assert line.startswith(f'rostrum: the asynchronous put of "{stream}" failed')
    assert shared_cluster.connect().stat(stream).version == 20


def test_failure_of_an_asynchronous_put_is_reported_once(shared_cluster, stream, capfd):
    client = shared_cluster.connect()
    client.put(stream, b"", sequence=1)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put_async(stream, b"", sequence=1).result()
    client.flush()
    for _ in range(40):
        client.put_async(stream, b"", sequence=1)
    with pytest.raises(rostrum.AlreadyExistsError, match=f"{stream}.*39 more"):
        client.close()
    client.close()
    assert capfd.readouterr().err == ""
    with pytest.raises(KeyError), shared_cluster.connect() as client:
        client.put_async(stream, b"", sequence=1)
        raise KeyError
    assert stream in capfd.readouterr().err


def test_asynchronous_put_keeps_its_timeout_behind_another(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    client = cluster.connect()
    cluster.nodes[0].freeze()
    long_put = client.put_async("a", b"", timeout=600)
    short_put = client.put_async("b", b"", timeout=1)
    cluster.nodes[0].kill()
    wait_until(short_put.done, timeout=20)
    assert not long_put.done()


@pytest.mark.parametrize("shared_memory", [True, False])
@pytest.mark.parametrize("method", ["put", "put_async"])
def test_signal_handler_puts_after_the_put_that_it_interrupts(
    shared_cluster, stream, method, shared_memory
):
    client = shared_cluster.connect(shared_memory=shared_memory)
    client.create_stream(stream, max_bytes=1_500_000)
    client.put(stream, bytes(1_000_000))
    expected = os.urandom(1_000_000)

    def put_checkpoint(*_):
        client.retire(stream, 1)  # The interrupted put waits for this quota.
        client.put(stream, b"checkpoint", timeout=15)

    previous_handler = signal.signal(signal.SIGUSR1, put_checkpoint)
    with subprocess.Popen(["sh", "-c", f"sleep 1; kill -USR1 {os.getpid()}"]):
        result = getattr(client, method)(stream, expected)
    signal.signal(signal.SIGUSR1, previous_handler)
    assert (result if method == "put" else result.result()).version == 2
    assert client.get(stream, 2).data == expected
    assert (client.get(stream).version, client.get(stream).data) == (3, b"checkpoint")


def test_interrupted_poll_skips_no_version(shared_cluster, stream):
    client = shared_cluster.connect("n0")
    client.create_stream(stream, keep_last=2)
    subscription = client.subscribe(stream)

    def raise_interrupt():
        raise KeyboardInterrupt

    interrupt_count = 0
    # The kernel checks a CPU timer only at its ticks, so most polls finish before it fires.
    for version in range(1, 401, 2):
        if version > 20 and interrupt_count > 0:
            break
        client.put(stream, np.full(5_000_000, version))
        client.put(stream, b"")
        event = None
        with contextlib.suppress(KeyboardInterrupt), handle_cpu_timer(raise_interrupt, 0.002):
            event = subscription.poll()
        interrupt_count += event is None
        assert ((event or subscription.poll()).version, subscription.poll().version) == (
            version,
            version + 1,
        )
    assert interrupt_count > 0


def test_interrupted_loop_leaves_its_group(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, b"a")
    events = []
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with contextlib.ExitStack() as processes, pytest.raises(KeyboardInterrupt) as interrupt:
        for event in client.subscribe(stream, group="notebook"):
            events.append(event)
            processes.enter_context(
                subprocess.Popen(["sh", "-c", f"sleep 1; kill -USR1 {os.getpid()}"])
            )
    signal.signal(signal.SIGUSR1, previous_handler)
    assert interrupt.tb is not None  # A notebook keeps it, and the event.
    with client.subscribe(stream, group="notebook") as subscription:
        assert subscription.poll(15).version == 1
    events[0].ack()
    assert client.list_unacknowledged(stream, "notebook").ranges == []


def test_held_views_do_not_delay_every_get(start_cluster):
    client = start_cluster(1, tolerated_failures=0, ram="32MB").connect()
    for index in range(40):
        client.put(f"field/{index}", np.full(1_000_000, index, "u1"))
    views = [client.get(f"field/{index}", copy=False).data for index in range(39)]

    def measure_get(index):
        start_time = time.monotonic()
        assert client.get(f"field/{index}").data[-1] == index
        return time.monotonic() - start_time

    for index in range(40):
        # A read that waits for RAM takes at least this long in every attempt.
        assert any(measure_get(index) < 0.25 for _ in range(20))
    assert [view[0] for view in views] == list(range(39))


@pytest.mark.timeout(50)
@pytest.mark.parametrize("is_connected", [False, True])
def test_unreachable_version_delays_no_other_name_of_a_tcp_subscription(
    start_cluster, is_connected
):
    cluster = start_cluster(1, tolerated_failures=0, shards=1, failure_timeout="600s")
    holder = cluster.add_node()
    client = cluster.connect("n0", shared_memory=False)
    subscription = client.subscribe("field/*")
    info = holder.connect().put("field/stalled", bytes(1_000_000))
    assert cluster.get_holders(info) == [holder]
    if is_connected:
        client.get("field/stalled")
    client.put("field/stalled", b"")
    holder.freeze()
    assert subscription.poll(1) is None
    client.put("field/other", b"")
    assert subscription.poll(15).name == "field/other"
    holder.resume()
    events = [subscription.poll(), subscription.poll()]
    assert [(event.kind, event.version) for event in events] == [("data", 1), ("data", 2)]

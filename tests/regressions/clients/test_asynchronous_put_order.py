"""A client's later calls, also those of a signal handler, do not overtake its running puts."""

import pytest

import rostrum
from client_programs import run_script

STREAM_CALLS = {
    "close": lambda client, stream, **options: client.close_stream(stream, **options),
    "delete": lambda client, stream, **options: client.delete_stream(stream, **options),
    "rollback": lambda client, stream, **options: client.retire_after_step(stream, 1, **options),
}


def test_closure_follows_an_earlier_put_that_waits_for_capacity(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=100)
    client.put(stream, bytes(100), step=1)
    future = client.put_async(stream, bytes(100), step=2)
    with pytest.raises(rostrum.UnavailableError, match="earlier puts"):
        client.close_stream(stream, timeout=0.5)
    client.create_stream(f"{stream}_other")
    client.close_stream(f"{stream}_other")
    client.update_stream(stream, max_bytes=None)
    client.close_stream(stream)
    assert future.result(timeout=0).version == 2


@pytest.mark.parametrize("shared_memory", [True, False])
def test_pipelined_puts_keep_their_order_and_bytes_around_refusals(
    shared_cluster, stream, shared_memory
):
    client = shared_cluster.connect(shared_memory=shared_memory)
    buffer = bytearray(70_000)
    futures = []
    for sequence in (1, 2, 2, 3, 4, 5, 3, 6):
        buffer[:] = bytes([len(futures)]) * len(buffer)
        futures.append(client.put_async(stream, buffer, sequence=sequence))
    buffer[:] = bytes(len(buffer))
    for index in (2, 6):
        with pytest.raises(rostrum.AlreadyExistsError):
            futures[index].result()
    for version, index in enumerate([0, 1, 3, 4, 5, 7], 1):
        assert futures[index].result().version == version
        assert client.get(stream, version).data == bytes([index]) * len(buffer)


@pytest.mark.parametrize("call", STREAM_CALLS)
def test_stream_call_follows_earlier_asynchronous_puts(shared_cluster, stream, call):
    client = shared_cluster.connect()
    client.create_stream(stream, durability="disk")
    futures = [client.put_async(stream, bytes(100_000), step=step) for step in range(100)]
    STREAM_CALLS[call](client, stream)
    assert all(future.done() for future in futures)
    client.flush()
    expected_steps = {"close": [99], "delete": [], "rollback": [1]}[call]
    assert [info.step for info in client.list(stream)] == expected_steps


@pytest.mark.parametrize("call", ["delete", "rollback"])
def test_removal_refuses_the_puts_that_wait_for_capacity(shared_cluster, stream, call):
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=2000)
    for step in (1, 2):
        client.put(stream, bytes(1000), step=step)
    futures = [
        client.put_async(stream, bytes(1000), step=step, timeout=None) for step in range(3, 40)
    ]
    STREAM_CALLS[call](client, stream)
    client.flush()
    for future in futures:
        with pytest.raises(rostrum.BackpressureError):
            future.result(timeout=0)
    assert [info.step for info in client.list(stream)] == ([] if call == "delete" else [1])


def test_rollback_unblocks_a_put_whose_step_it_keeps(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=1000)
    client.put(f"{stream}/0", bytes(1000), step=2)
    for step in (1, 2):
        client.put_async(f"{stream}/1", bytes(400), step=step, timeout=None)
    client.retire_after_step(f"{stream}/*", 1)
    client.flush(timeout=60)
    assert [(info.name, info.step) for info in client.list(f"{stream}/*")] == [(f"{stream}/1", 1)]


HANDLER_SCRIPT = """
import json, signal, sys
import rostrum

arguments = json.loads(sys.argv[1])
name = arguments["stream"]
client = rostrum.connect()
client.create_stream(name, max_bytes=arguments["size"])
data = bytes(arguments["size"])
client.put(name, data)
for _ in range(arguments["running_put_count"]):
    client.put_async(name, data)
errors = []

def put_from_handler(_, frame):
    if frame.f_code.co_name != arguments["method"] or "options" not in frame.f_locals:
        return signal.alarm(1)
    if arguments["handler_timeout"] > 1:
        client.update_stream(name, max_bytes=None)
    try:
        client.put(name, b"", step=2, timeout=arguments["handler_timeout"])
    except rostrum.Error as error:
        errors.append(type(error).__name__)
    client.update_stream(name, max_bytes=None)

signal.signal(signal.SIGALRM, put_from_handler)
signal.alarm(1)
getattr(client, arguments["method"])(name, data, step=1, timeout=40)
client.flush()
last_version = client.stat(name).version
print(json.dumps([errors, [client.stat(name, last_version - age).step for age in (1, 0)]]))
"""


def test_handler_put_follows_a_put_that_waits_for_a_slot(shared_cluster, stream):
    options = {"method": "put_async", "running_put_count": 256, "handler_timeout": 30, "size": 100}
    assert run_script(shared_cluster, HANDLER_SCRIPT, stream=stream, **options) == [[], [1, 2]]


@pytest.mark.parametrize("size", [100, 1_000_000])
def test_handler_put_times_out_without_ending_the_interrupted_put(shared_cluster, stream, size):
    options = {"method": "put", "running_put_count": 0, "handler_timeout": 0.5, "size": size}
    result = run_script(shared_cluster, HANDLER_SCRIPT, stream=stream, **options)
    assert result == [["UnavailableError"], [None, 1]]


@pytest.mark.parametrize("size", [100, 100_000])
def test_interrupted_put_does_not_block_its_name(shared_cluster, size):
    script = """
import contextlib, json, signal, sys
import rostrum

size = json.loads(sys.argv[1])["size"]
name = f"interrupted_{size}"
client = rostrum.connect()
client.create_stream(name, max_bytes=10 * size)
client.put(name, bytes(6 * size))
signal.signal(signal.SIGALRM, signal.default_int_handler)
with contextlib.suppress(KeyboardInterrupt):
    signal.alarm(1)
    client.put(name, bytes(6 * size), timeout=None)
print(client.put(name, bytes(size), timeout=20).version)
"""
    assert run_script(shared_cluster, script, size=size) == 2

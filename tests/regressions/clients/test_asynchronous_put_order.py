"""A client's later calls, also those of a signal handler, do not overtake its running puts."""

import pytest

import rostrum
from clients_helpers import run_script

STREAM_CALLS = {
    "close": lambda client, stream, **options: client.close_stream(stream, **options),
    "delete": lambda client, stream, **options: client.delete_stream(stream, **options),
    "rollback": lambda client, stream, **options: client.retire_after_step(stream, 1, **options),
}


@pytest.mark.parametrize("call", STREAM_CALLS)
def test_stream_call_follows_earlier_asynchronous_puts(shared_cluster, stream, call):
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=100)
    client.put(stream, bytes(100), step=1)
    future = client.put_async(stream, bytes(100), step=2)
    with pytest.raises(rostrum.UnavailableError, match="earlier puts"):
        STREAM_CALLS[call](client, stream, timeout=0.5)
    client.create_stream(f"{stream}_other")
    STREAM_CALLS[call](client, f"{stream}_other")
    client.update_stream(stream, max_bytes=None)
    STREAM_CALLS[call](client, stream)
    assert future.result(timeout=0).version == 2
    expected_steps = {"close": [2], "delete": [], "rollback": [1]}[call]
    assert [info.step for info in client.list(stream)] == expected_steps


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


def test_interrupted_put_does_not_block_its_name(shared_cluster, stream):
    script = """
import contextlib, json, signal, sys
import rostrum

name = json.loads(sys.argv[1])["stream"]
client = rostrum.connect()
client.create_stream(name, max_bytes=1_000_000)
client.put(name, bytes(600_000))
signal.signal(signal.SIGALRM, signal.default_int_handler)
with contextlib.suppress(KeyboardInterrupt):
    signal.alarm(1)
    client.put(name, bytes(600_000), timeout=None)
print(client.put(name, bytes(100_000), timeout=20).version)
"""
    assert run_script(shared_cluster, script, stream=stream) == 2

"""A subscription's memory does not grow with the number of names that it has seen."""

import os

import pytest

from client_programs import run_script

SCRIPT = """
import ctypes
import rostrum

class HeapInfo(ctypes.Structure):
    _fields_ = [("values", ctypes.c_size_t * 10)]

mallinfo2 = ctypes.CDLL(None).mallinfo2
mallinfo2.restype = HeapInfo
subscription = rostrum.connect().subscribe("field/*")

def measure_heap_after_events():
    for _ in range(5000):
        assert subscription.poll().kind == "retired"
    return mallinfo2().values[7]  # uordblks

print(-measure_heap_after_events() + measure_heap_after_events())
"""


@pytest.mark.xfail(
    reason="each name keeps its position, since it can be put again",
    raises=AssertionError,
    strict=True,
)
def test_heap_does_not_grow_with_retired_names(start_cluster):
    cluster = start_cluster(1, tolerated_failures=0)
    client = cluster.connect()
    client.create_stream("field", min_age=0)
    for _ in range(10_000):
        client.put_async(f"field/{os.urandom(400).hex()}", b"")
    client.flush()
    assert run_script(cluster, SCRIPT) < 1_000_000

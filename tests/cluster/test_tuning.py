"""Large hand-offs, with the default designs and with the alternatives behind switches."""

import sys

import pytest

from harness import SOURCE_DIRECTORY, make_environment, run_program

pytestmark = pytest.mark.tmpfs

ALTERNATIVES = {
    "ROSTRUM_AVX512": "0",
    "ROSTRUM_BATCH_BYTES": "0",
    "ROSTRUM_BUSY_POLL_MICROSECONDS": "50",
    "ROSTRUM_CHUNK_COUNT": "8",
    "ROSTRUM_CLIENT_THREADS": "1",
    "ROSTRUM_CONNECTIONS": "1",
    "ROSTRUM_DEFERRED_APPENDS": "0",
    "ROSTRUM_DETOURS": "0",
    "ROSTRUM_LATE_PERCENT": "0",
    "ROSTRUM_EARLY_VERIFICATION": "0",
    "ROSTRUM_FRAME_ALLOCATOR": "1",
    "ROSTRUM_HOST_CONGESTION_CONTROL": "1",
    "ROSTRUM_INLINE_COMPLETIONS": "0",
    "ROSTRUM_MAX_CHUNK_BYTES": "131072",
    "ROSTRUM_NON_TEMPORAL_BYTES": "1000000000",
    "ROSTRUM_NON_TEMPORAL_RECEIVE": "0",
    "ROSTRUM_REQUEST_BYTES": "0",
    "ROSTRUM_SEND_METHOD": "2",
    "ROSTRUM_SEND_WINDOW": "0",
    "ROSTRUM_SPARE_BUFFER_BYTES": "0",
    "ROSTRUM_IDLE_ARENA_BYTES": "0",
    "ROSTRUM_IDLE_MEMORY_MILLISECONDS": "0",
}


@pytest.mark.parametrize("switches", [{}, ALTERNATIVES], ids=["defaults", "alternatives"])
def test_a_waiting_subscriber_receives_concurrent_large_objects(
    start_cluster, monkeypatch, switches
):
    for name, value in switches.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(3, rack_count=3, ram="400MB")
    # A client reads its switches once per process.
    program = SOURCE_DIRECTORY / "tests/cluster/programs/hand_off_large_objects.py"
    run_program(sys.executable, program, env=make_environment(cluster.space))

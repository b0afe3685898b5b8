"""The space accepts puts again as soon as `down` is interrupted."""

import signal

from harness import EXECUTABLE, capture_error, spawn_process
from payloads import MIB, put_payload


def test_puts_resume_after_an_interrupted_down(create_cluster, fault_library):
    cluster = create_cluster(3, failure_timeout="10s")  # The lease of `down` lasts for 30 s.
    for node in cluster.nodes:
        node.preload_fault_library(fault_library)
    client = cluster.start().connect()
    put_payload(client, "frame/0", 0, MIB)
    for node in cluster.nodes:
        node.fault_file.write_text("hang")

    def is_stopping():
        return "shutting down" in str(capture_error(client.put, "probe", b"", timeout=1))

    with spawn_process([EXECUTABLE, "down", f"--space={cluster.space}"]) as process:
        try:
            cluster.wait_until(is_stopping)
        finally:
            process.send_signal(signal.SIGINT)
    for node in cluster.nodes:
        node.fault_file.unlink()
    put_payload(client, "frame/0", 1, MIB, timeout=15)

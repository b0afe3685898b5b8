"""After SIGTERM, a node waits for a disk that stalls or fails for a time."""

import pytest

from harness import wait_until
from payloads import MIB, check_payload, put_payload
from restarts import resume_space


def check_sigterm_keeps_the_versions(cluster, fault_library, fault):
    for node in cluster.nodes:
        node.fault_file = cluster.directory / "filesystem.fault"
        node.preload_fault_library(fault_library)
    with cluster.start().connect("n0") as client:
        infos = [put_payload(client, f"data/{index}", 1, MIB) for index in range(6)]

    (cluster.directory / "filesystem.fault").write_text(fault)
    for node in cluster.nodes:
        node.process.terminate()
    wait_until(
        lambda: (
            not cluster.nodes[0].is_running()
            or "repeating the flush" in cluster.nodes[0].read_log()
        )
    )
    (cluster.directory / "filesystem.fault").unlink()
    for node in cluster.nodes:
        node.wait_for_exit()

    resume_space(cluster)
    client = cluster.connect("n1")
    for info in infos:
        check_payload(client, info)


@pytest.mark.parametrize("fault", ["hang", "write error"])
def test_the_flush_outlasts_a_disk_fault(create_cluster, fault_library, fault):
    check_sigterm_keeps_the_versions(create_cluster(3), fault_library, fault)

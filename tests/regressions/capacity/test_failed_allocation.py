"""Nodes that can allocate no more memory save their replicas before they exit."""

import contextlib
import resource

import pytest

import rostrum
from harness import PRESET
from payloads import MIB, check_payload, put_payload
from restarts import resume_space


@pytest.mark.skipif(PRESET != "release", reason="a sanitizer replaces the allocator")
@pytest.mark.parametrize(
    ("limit", "field"), [(resource.RLIMIT_DATA, "VmData:"), (resource.RLIMIT_AS, "VmSize:")]
)
def test_nodes_flush_after_a_failed_allocation(start_cluster, limit, field):
    cluster = start_cluster(3, ram="32MiB", disk="512MiB")
    client = cluster.connect()
    infos = [put_payload(client, "snapshot/0", step, MIB) for step in range(8)]
    infos += [put_payload(client, "small/0", step, 1000) for step in range(100)]
    for node in cluster.nodes:
        with open(f"/proc/{node.process.pid}/status") as status:
            size = next(1024 * int(line.split()[1]) for line in status if line.startswith(field))
        resource.prlimit(node.process.pid, resource.RLIMIT_CORE, (0, 0))
        resource.prlimit(node.process.pid, limit, (size - 4 * MIB, size - 4 * MIB))
    with contextlib.suppress(rostrum.Error):
        put_payload(client, "large/0", 0, 64 * MIB, timeout=1)  # It needs buffers for the disk.
    for node in cluster.nodes:
        node.process.terminate()
    assert min(node.wait_for_exit() for node in cluster.nodes) >= 0

    resume_space(cluster)
    client = cluster.connect()
    for info in infos:
        check_payload(client, info)

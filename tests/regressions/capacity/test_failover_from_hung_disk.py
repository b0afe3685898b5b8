"""Puts and gets leave a hung disk for other nodes before its operations time out."""

import pytest

from payloads import MIB, check_payload, put_payload
from restarts import resume_space, stop_space
from versions import wait_until_protected

# A node waits four times its disk's worst recent latency, so a real stall would exceed TIMEOUT.
pytestmark = pytest.mark.tmpfs

TIMEOUT = 9  # Disk operations time out after 10 s.


def test_put_leaves_a_hung_local_disk(create_cluster, fault_library):
    cluster = create_cluster(4, ram="64MiB")
    node = cluster.nodes[0]
    node.options = node.options | {"ram": "16MiB"}
    node.preload_fault_library(fault_library)
    cluster.start()
    client = node.connect()
    cluster.wait_until(
        lambda: node in cluster.get_holders(put_payload(client, "snapshot/0", 0, 17 * MIB))
    )
    node.fault_file.write_text("hang")
    check_payload(client, put_payload(client, "snapshot/0", 1, 17 * MIB, timeout=TIMEOUT))


@pytest.mark.parametrize("is_local", [True, False])
def test_get_leaves_a_hung_disk(create_cluster, fault_library, is_local):
    cluster = create_cluster(3)
    node = cluster.nodes[0]
    node.preload_fault_library(fault_library)
    cluster.start()
    client = node.connect()
    sizes = [1000, MIB, 3 * MIB] * 3
    infos = [put_payload(client, "snapshot/0", step, size) for step, size in enumerate(sizes)]
    stop_space(cluster)
    resume_space(cluster)
    wait_until_protected(cluster)
    client = cluster.connect("n0" if is_local else "n1", timeout=TIMEOUT)
    node.fault_file.write_text("hang")
    for info in reversed(infos):
        check_payload(client, info)


def test_durable_put_leaves_a_hung_local_disk(create_cluster, fault_library):
    cluster = create_cluster(4)
    node = cluster.nodes[0]
    node.preload_fault_library(fault_library)
    cluster.start()
    client = node.connect()
    client.create_stream("snapshot", durability="disk")
    cluster.wait_until(
        lambda: node in cluster.get_holders(put_payload(client, "snapshot/0", 0, MIB))
    )
    node.fault_file.write_text("hang")
    check_payload(client, put_payload(client, "snapshot/0", 1, MIB, timeout=TIMEOUT))

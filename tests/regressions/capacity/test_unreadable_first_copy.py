"""A put commits although the disk with its first copy fails during the replication."""

from payloads import MIB, check_payload, put_payload

OBJECT_SIZE = 40 * MIB  # Larger than --ram.


def test_put_survives_read_errors_of_its_local_disk(create_cluster, fault_library):
    cluster = create_cluster(4, ram="16MiB")
    node = cluster.nodes[0]
    node.preload_fault_library(fault_library)
    cluster.start()
    node.fault_file.write_text("read error")
    info = put_payload(node.connect(), "snapshot/0", 1, OBJECT_SIZE, timeout=90)
    check_payload(cluster.connect("n1"), info)

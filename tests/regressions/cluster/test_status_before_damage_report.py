"""A status that shows a disk error also counts the versions that it has left under-protected."""

from disk_faults import start_with_disk_faults
from payloads import MIB, check_payload, put_payload
from versions import wait_for_protection


def test_versions_are_protected_when_status_counts_them_so(create_cluster):
    cluster = create_cluster(5, ram="16MiB", failure_timeout="20s")
    start_with_disk_faults(cluster, faulty_path="/raft/")
    node = cluster.nodes[0]
    client = node.connect()
    info = put_payload(client, "data/0", 0, 17 * MIB)  # Only the disk can hold it.
    for path in list(node.data_directory.rglob("spill/*.object")):
        path.unlink()
    for voter in cluster.nodes:
        voter.fault_file.write_text("write_rate 300")  # Delays the commit of the node's report.
    cluster.wait_until(lambda: "No such file" in node.get_status()["disk_error"])
    wait_for_protection(cluster)

    (other_holder,) = set(cluster.get_holders(info)) - {node}
    other_holder.kill()
    # At that rate, the log entries that follow a failure would take 10 to 20 s.
    for voter in cluster.nodes:
        voter.fault_file.unlink()
    check_payload(client, info, timeout=20)

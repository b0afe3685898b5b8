"""`survivable_failures` does not count the unreported replicas on a failed disk."""

from disk_faults import start_with_disk_faults
from payloads import MIB, list_lost_versions, put_payload
from restarts import resume_space, stop_space
from versions import wait_until_protected


def test_space_survives_the_failure_that_status_permits(create_cluster):
    cluster = start_with_disk_faults(create_cluster(5))
    faulty_node = cluster.nodes[0]
    producer = faulty_node.connect()
    infos = [put_payload(producer, f"data/{step}", step, MIB // 2) for step in range(60)]
    stop_space(cluster)  # Leaves every replica only on disk, as spill does.
    resume_space(cluster)
    wait_until_protected(cluster)

    faulty_node.fault_file.write_text("read_error 1000")
    cluster.wait_until(lambda: "the disk has failed" in faulty_node.read_log())
    status = wait_until_protected(cluster)
    assert any("disk error" in problem for problem in status["problems"])
    max(
        cluster.nodes[1:], key=lambda node: sum(node in cluster.get_holders(i) for i in infos)
    ).kill()
    faulty_node.fault_file.write_text("read_error 0")  # Only shortens the test.
    lost_count = len(list_lost_versions(cluster.connect(), infos))
    assert lost_count == 0

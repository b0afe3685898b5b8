"""The replicas that a failed `down` has flushed leave the disk to durable puts again."""

from payloads import MIB, put_payload


def test_durable_put_commits_after_a_failed_down(create_cluster, fault_library):
    cluster = create_cluster(3, ram="96MiB", disk="32MiB")
    faulty_node = cluster.nodes[2]
    faulty_node.preload_fault_library(fault_library)
    cluster.start()
    clients = [node.connect() for node in cluster.nodes]
    clients[0].create_stream("input", until_consumed=["analysis"])
    clients[0].create_stream("output", keep_last=1, durability="disk")
    for step in range(54):
        put_payload(clients[step % 3], f"input/{step}", step, MIB)

    faulty_node.fault_file.write_text("write error")
    assert "the space keeps running" in cluster.run_cli("down", check=False).stderr
    cluster.wait_until(lambda: faulty_node.get_status()["disk_error"])
    faulty_node.fault_file.unlink()
    cluster.wait_until(lambda: not faulty_node.get_status()["disk_error"])

    put_payload(clients[0], "output/0", 1, MIB, timeout=30)

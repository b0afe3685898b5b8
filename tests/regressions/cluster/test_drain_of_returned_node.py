"""`drain` moves the last copies of a node that is still scanning its disk."""

from disk_faults import delay_disk_operations
from payloads import MIB, check_payload, put_payload

VERSION_COUNT = 4
READ_DELAY = 3  # Well below the 10 s after which a disk counts as hung.


def test_drain_moves_the_copies_of_a_returned_node(create_cluster, fault_library):
    cluster = create_cluster(5)
    node = cluster.nodes[4]
    node.preload_fault_library(fault_library)
    cluster.start()
    producer = node.connect()
    producer.create_stream("result", tolerated_failures=0, durability="disk")
    infos = [put_payload(producer, f"result/{step}", step, MIB) for step in range(VERSION_COUNT)]
    node.kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == VERSION_COUNT)

    timer = delay_disk_operations([node], READ_DELAY)
    node.start()
    cluster.run_cli("drain", node.name)
    assert node.wait_for_exit() == 0
    timer.join()

    reader = cluster.connect("n0")
    for info in infos:
        check_payload(reader, info)

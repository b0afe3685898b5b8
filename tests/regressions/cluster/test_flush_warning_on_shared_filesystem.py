"""`status` warns if the flushes of a host's nodes do not fit on their shared filesystem."""

import time

from mounts import mount_ext4
from payloads import MIB, put_payload
from versions import wait_for_problem

NODE_COUNT = 6
MKFS_OPTIONS = ("-O", "^has_journal")


def check_flush_warning(cluster):
    clients = [node.connect() for node in cluster.nodes]
    for step in range(150):
        put_payload(clients[step % NODE_COUNT], f"snapshot/{step}", step, MIB)
    wait_for_problem(cluster, "flush")
    time.sleep(5)  # The warning must last. A node reads its free space every 3 s.
    problems = cluster.get_status()["problems"]
    assert any("flush" in problem for problem in problems), problems


def test_status_warns_that_the_flush_cannot_fit(create_cluster):
    cluster = create_cluster(NODE_COUNT, ram="128MiB", nodes_per_host=NODE_COUNT)
    with mount_ext4(cluster.directory / "data", "126M", *MKFS_OPTIONS):
        check_flush_warning(cluster.start())

"""A flush onto small disks saves one replica of every version, also of those that have moved."""

from mounts import start_on_ext4
from payloads import MIB, check_payload, put_payload
from restarts import resume_space


def test_flush_saves_every_version_after_a_drain(create_cluster):
    cluster = create_cluster(4, ram="128MiB")
    # Each filesystem has space for 27 replicas.
    with start_on_ext4(cluster, "32M", "-O", "^has_journal", "-N", "256"):

        def drain_last_node():
            node = cluster.nodes.pop()
            cluster.run_cli("drain", node.name)
            assert node.wait_for_exit() == 0

        producers = [node.connect() for node in cluster.nodes]
        infos = [
            put_payload(producers[step % len(producers)], f"data/{step}", step, MIB)
            for step in range(60)
        ]
        drain_last_node()
        for node in cluster.nodes:
            node.process.terminate()
        for node in cluster.nodes:
            node.wait_for_exit()

        resume_space(cluster)
        client = cluster.connect()
        for info in infos:
            check_payload(client, info)

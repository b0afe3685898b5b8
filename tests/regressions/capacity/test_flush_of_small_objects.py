"""A flush onto small disks gains space from redundant replicas that share their blocks."""

from mounts import shrink_filesystems, start_on_ext4
from payloads import KIB, MIB, list_lost_versions, put_payload
from restarts import resume_space


def test_flush_saves_every_small_version(create_cluster):
    object_size = 20 * KIB
    cluster = create_cluster(3, ram="40MiB", shards=1)
    with start_on_ext4(cluster, "132M", "-O", "^has_journal", "-N", "256"):
        producers = [node.connect() for node in cluster.nodes]
        infos = [
            put_payload(producers[step % 3], f"data/{step % 3}", step, object_size)
            for step in range(66 * MIB // object_size)
        ]
        cluster.wait_for_status(
            lambda status: sum(node["disk_written_bytes"] for node in status["nodes"]) >= 74 * MIB
        )
        shrink_filesystems(cluster, 90 * MIB)  # A flush then has as much space as on 36 MiB.
        for node in cluster.nodes:
            node.process.terminate()
        assert all(node.wait_for_exit() > 0 for node in cluster.nodes)  # No flush is complete.

        resume_space(cluster)
        lost_count = len(list_lost_versions(cluster.connect(), infos))
        assert lost_count == 0

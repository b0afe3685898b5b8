"""A flush onto small disks saves one replica of every version, also of those of an earlier job."""

from mounts import start_on_ext4
from payloads import MIB, list_lost_versions, put_payload
from restarts import resume_space, stop_space
from versions import wait_until_protected


def put_versions(cluster, steps):
    producers = [node.connect() for node in cluster.nodes]
    return [put_payload(producers[step % 3], f"data/{step}", step, MIB) for step in steps]


def test_flush_saves_every_version_after_a_resume(create_cluster):
    cluster = create_cluster(3, ram="96MiB")
    with start_on_ext4(cluster, "28M", "-O", "^has_journal", "-N", "256"):
        infos = put_versions(cluster, range(33))
        stop_space(cluster)
        resume_space(cluster)
        wait_until_protected(cluster)
        infos += put_versions(cluster, range(33, 54))
        for node in cluster.nodes:
            node.process.terminate()
        for node in cluster.nodes:
            node.wait_for_exit()

        resume_space(cluster)
        lost_count = len(list_lost_versions(cluster.connect(), infos))
        assert lost_count == 0

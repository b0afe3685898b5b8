"""A flush never gives up an intact replica in favour of a damaged one."""

from disk_faults import flip_bit, list_spill_files
from mounts import shrink_filesystems, start_on_ext4
from payloads import MIB, list_lost_versions, make_payload, put_payload
from restarts import resume_space

HEADER_BYTES = 4096


def read_spilled_prefixes(node):
    return {path.read_bytes()[HEADER_BYTES:][:32] for path in list_spill_files(node, "*.object")}


def test_flush_keeps_the_last_intact_replica(create_cluster):
    filesystem_size = "124M"
    cluster = create_cluster(3, ram="40MiB")
    with start_on_ext4(cluster, filesystem_size, "-O", "^has_journal", "-N", "256"):
        producers = [node.connect() for node in cluster.nodes]
        infos = [put_payload(producers[step % 3], f"data/{step}", step, MIB) for step in range(60)]
        cluster.wait_for_status(
            lambda status: sum(node["disk_written_bytes"] for node in status["nodes"]) >= 50 * MIB
        )
        shrink_filesystems(cluster, 90 * MIB)  # A flush then has as much space as on 28 MiB.
        damaged_node, *other_nodes = cluster.nodes
        for path in list_spill_files(damaged_node, "*.object"):
            flip_bit(path, MIB // 2)
        prefixes = set().union(*map(read_spilled_prefixes, other_nodes))
        spilled_infos = [i for i in infos if make_payload(i.name, i.step, MIB)[:32] in prefixes]
        assert spilled_infos
        for node in cluster.nodes:
            node.process.terminate()
        assert all(node.wait_for_exit() > 0 for node in cluster.nodes)  # No flush is complete.

        resume_space(cluster)
        assert [info.name for info in list_lost_versions(cluster.connect(), spilled_infos)] == []

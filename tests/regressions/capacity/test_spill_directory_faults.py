"""A node recovers by itself from faults of its spill directory."""

from disk_faults import list_spill_files
from payloads import MIB, check_payload, put_payload
from restarts import resume_space, stop_space


def test_file_whose_stat_fails_is_read_once_it_succeeds(start_cluster):
    cluster = start_cluster(3)
    info = put_payload(cluster.connect(), "snapshot/0", 1, MIB)
    stop_space(cluster)
    paths = [path for node in cluster.nodes for path in list_spill_files(node)]
    for index, path in enumerate(paths):
        path.rename(cluster.directory / str(index))
        path.symlink_to(path)
    resume_space(cluster)
    for index, path in enumerate(paths):
        (cluster.directory / str(index)).replace(path)
    cluster.wait_for_status(lambda status: not status["problems"])
    check_payload(cluster.connect(), info)

"""After a crash, a start while the filesystem of --spill-dir is not mounted costs no recovery."""

from harness import remove_directory
from restarts import kill_nodes, start_nodes


def test_space_resumes_once_the_filesystem_is_mounted(start_cluster, disk_directory):
    spill_directory = disk_directory / "spill"
    cluster = start_cluster(3, ram="16MB", spill_dir=spill_directory)
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    client.put("data/0", b"value")
    kill_nodes(cluster)

    unmounted_directory = spill_directory.rename(disk_directory / "unmounted")
    for node in cluster.nodes:
        node.start(wait=False)
        assert node.wait_for_exit() == 2
        assert "mount or correct --spill-dir" in node.read_log()
    remove_directory(spill_directory)
    unmounted_directory.rename(spill_directory)

    start_nodes(cluster.nodes)
    cluster.run_cli("init", "--expect-nodes=3", "--timeout=60s")
    assert bytes(cluster.connect().get("data/0").data) == b"value"

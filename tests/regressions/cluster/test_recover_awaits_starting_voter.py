"""`recover` does not pass over the log of a voter whose process is starting or paused."""

from restarts import RECOVERY_OPTIONS, stop_survivor
from versions import put_versions, read_or_get_error


def test_recover_uses_the_log_of_a_slow_survivor(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    stale_node, slow_node, lost_node = cluster.nodes
    stale_node.connect().create_stream("model", durability="disk")
    client = stop_survivor(cluster)
    client.put("model/weights", b"trained")
    put_versions(client, "padding")  # The voters record the commit with the entries that follow.
    for node in (slow_node, lost_node):
        node.kill()

    slow_node.start(wait=False)
    slow_node.wait_for_port()
    slow_node.freeze()
    stale_node.start(wait=False)
    stale_node.wait_for_port()
    arguments = ["recover", "--accept-loss", f"--node={stale_node.name}"]
    result = cluster.run_cli(*arguments, "--timeout=5s", check=False)
    assert result.returncode == 7
    slow_node.resume()
    cluster.run_cli(*arguments)
    slow_node.wait_for_state("up")
    assert read_or_get_error(slow_node.connect(), "model/weights", version=1) == b"trained"

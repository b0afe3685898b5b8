"""The replicas that replace flushed ones in a drain are synced, so they survive a crash."""

from harness import capture_error

NAMES = [f"field/{index}" for index in range(60)]


def list_errors_after_a_crash(start_cluster, drained_names):
    cluster = start_cluster(5)
    clients = [node.connect() for node in cluster.nodes]
    for index, name in enumerate(NAMES):
        clients[index % len(clients)].put(name, bytes(1000))
    cluster.run_cli("down")
    for node in cluster.nodes:
        node.wait_for_exit()
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    for node in map(cluster.get_node, drained_names):
        cluster.run_cli("drain", node.name, "--allow-capacity-loss")
        node.kill()
        cluster.nodes.remove(node)
    for node in cluster.nodes:
        node.freeze()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    client = cluster.connect()
    return [error for name in NAMES if (error := capture_error(client.get, name))]


def test_flushed_versions_survive_a_crash_after_two_drains(start_cluster):
    assert list_errors_after_a_crash(start_cluster, ["n4", "n3"]) == []

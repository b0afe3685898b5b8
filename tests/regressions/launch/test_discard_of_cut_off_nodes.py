"""`down --discard` deletes the data of each node that it can reach, and names the others."""

from network_faults import block_both_directions
from restarts import copy_space_directory


def start_with_unshared_directories(cluster):
    """Only the first node uses the space directory of the commands."""
    cluster.run_cli("create", "--failure-timeout=2s", "--failure-domain=node")
    seed, *others = cluster.nodes
    for node in others:
        copy_space_directory(cluster, node)
    seed.start(wait=False)
    for node in others:
        node.options["join"] = f"{seed.options['listen']}:{seed.wait_for_port()}"
        node.start(wait=False)
    cluster.wait_until_ready()


def test_discard_names_a_node_without_a_process_record(create_cluster, shape_network):
    cluster = create_cluster(5)
    network = shape_network(cluster)
    start_with_unshared_directories(cluster)
    network.isolate_nodes([cluster.nodes[4]])
    warning = cluster.run_cli("down", "--discard").stderr
    assert "their data directories remain" in warning
    assert "n4" in warning


def test_discard_across_a_cut_link(create_cluster, shape_network):
    cluster = create_cluster(5, failure_timeout="2s")
    network = shape_network(cluster)
    status = cluster.start().get_status()
    leaders = {group["leader"] for group in [status["controller"], *status["shards"]]}
    local_node, remote_node, *_ = sorted(cluster.nodes, key=lambda node: node.name in leaders)
    block_both_directions(network, [local_node], [remote_node])
    for path in cluster.space.glob("contacts-by-host/*/*"):
        if path.name != local_node.name:
            path.unlink()  # The command prefers the nodes of its host.
    (cluster.space / "processes" / remote_node.name).unlink()  # As on another host: no signal.
    with network.enter_host(local_node):
        cluster.run_cli("down", "--discard")
    assert remote_node.wait_for_exit() == 0
    assert not list(remote_node.data_directory.iterdir())

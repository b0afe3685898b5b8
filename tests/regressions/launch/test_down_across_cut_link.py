"""`down` stops a node that every node reaches except the one that serves the command."""

from network_faults import block_both_directions
from restarts import resume_space
from versions import check_versions, put_versions


def test_down_across_a_cut_link(create_cluster, shape_network):
    cluster = create_cluster(5, failure_timeout="2s")
    network = shape_network(cluster)
    status = cluster.start().get_status()
    leaders = {group["leader"] for group in [status["controller"], *status["shards"]]}
    versions = put_versions(cluster.connect())
    local_node, remote_node, *_ = sorted(cluster.nodes, key=lambda node: node.name in leaders)
    block_both_directions(network, [local_node], [remote_node])
    for path in cluster.space.glob("contacts-by-host/*/*"):
        if path.name != local_node.name:
            path.unlink()  # The command prefers the nodes of its host.
    with network.enter_host(local_node):
        cluster.run_cli("down", "--timeout=30s")
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * 5
    assert "received signal" not in remote_node.read_log()  # No signal reaches another host.

    network.heal_partitions()
    resume_space(cluster)
    check_versions(cluster.connect(), versions)

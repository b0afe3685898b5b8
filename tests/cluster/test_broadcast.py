"""The node that serves `init`, `status` or `down` contacts only a part of a large space."""

import re

from harness import run_program

NODE_COUNT = 200


def test_status_reaches_every_node_without_connecting_to_most(start_cluster):
    cluster = start_cluster(NODE_COUNT, rack_count=5, ram="16MB", failure_timeout="60s")
    status = cluster.get_status()
    voters = {
        name for group in [status["controller"], *status["shards"]] for name in group["voters"]
    }
    root = next(node for node in cluster.nodes if node.name not in voters)
    assert [node["state"] for node in cluster.get_status(root.name)["nodes"]] == ["up"] * NODE_COUNT
    assert cluster.get_status(root.name)["problems"] == []

    sockets = run_program("ss", "--tcp", "--numeric", "--processes").stdout
    peer_ports = set(map(int, re.findall(rf":(\d+) +users:.*pid={root.pid},", sockets)))
    peers = [node for node in cluster.nodes if node.wait_for_port() in peer_ports]
    assert 0 < len(peers) < NODE_COUNT * 0.7

    assert cluster.run_cli("down").stderr == ""
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * NODE_COUNT

"""A node that is much slower than the others."""

import os
import time

from background import repeat_in_background
from network_faults import set_link_rate


def test_throttled_leader_is_degraded_and_yields_until_it_recovers(start_cluster):
    cluster = start_cluster(8, rack_count=4, ram="16MB")
    status = cluster.get_status()
    node = cluster.get_node(
        next(shard["leader"] for shard in status["shards"] if shard["leader"] != "n0")
    )
    info = node.connect().put("field/0", b"state")

    def pause_briefly():
        node.freeze()
        time.sleep(0.09)
        node.resume()

    def is_avoided(status):
        leaders = [group["leader"] for group in [status["controller"], *status["shards"]]]
        states = {entry["name"]: entry["state"] for entry in status["nodes"]}
        return states[node.name] == "degraded" and node.name not in leaders

    with repeat_in_background(pause_briefly):
        status = cluster.wait_for_status(is_avoided)
        assert any(
            f'"{node.name}"' in problem and "was stalled for" in problem
            for problem in status["problems"]
        )
        assert cluster.connect("n0").stat("field/0").replicas == info.replicas
    node.wait_for_state("up")


def test_node_with_a_slow_link_is_degraded_until_it_recovers(create_cluster, shape_network):
    cluster = create_cluster(6, rack_count=3, ram="64MB")
    network = shape_network(cluster, link_rate="10MB")
    cluster.start()
    writer, reader = (network.connect(node) for node in cluster.nodes[:2])
    writer.create_stream("snapshot", keep_last=1, tolerated_failures=0)

    def transfer_snapshot():
        payload = os.urandom(2_000_000)
        writer.put("snapshot/0", payload)
        # The full link can isolate the node briefly, and only a client on its host fails back.
        with network.enter_host(cluster.nodes[1]):
            assert reader.get("snapshot/0").data == payload

    def is_named(status):
        return status["nodes"][1]["state"] == "degraded" and any(
            '"n1"' in problem and "its link carried" in problem for problem in status["problems"]
        )

    for _ in range(3):
        transfer_snapshot()
    set_link_rate(network, cluster.nodes[1:2], 400_000)
    with repeat_in_background(transfer_snapshot):
        cluster.wait_for_status(is_named, timeout=120)
        set_link_rate(network, cluster.nodes[1:2], 10_000_000)
    cluster.wait_for_status(lambda status: status["nodes"][1]["state"] == "up", timeout=120)

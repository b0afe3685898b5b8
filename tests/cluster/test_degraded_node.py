"""A node that is much slower than the others."""

import time

from background import repeat_in_background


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

"""After the second rack has paused and returned, each version has a replica there again."""

from harness import wait_until

NAMES = [f"data/{index}" for index in range(40)]


def test_returning_rack_keeps_its_replicas(create_cluster):
    cluster = create_cluster(3, rack_count=2, failure_domain="node", failure_timeout="2s").start()
    racks = [node.rack for node in cluster.nodes]
    (node,) = [node for node in cluster.nodes if racks.count(node.rack) == 1]
    client = cluster.connect("n0")
    for name in NAMES:
        client.put(name, bytes(100_000))
    node.freeze()
    node.wait_for_state("dead")
    cluster.wait_for_complete_status(lambda status: status["versions"]["under_protected"] == 0)
    node.resume()

    def count_racks(name):
        return len({replica.rack for replica in client.stat(name).replicas})

    wait_until(lambda: all(count_racks(name) == 2 for name in NAMES), timeout=90)

"""Incoming connections do not keep a node at its limit of open files from reaching every peer."""


def test_repeated_status_reaches_every_node(create_cluster):
    cluster = create_cluster(40, rack_count=4, ram="16MB", shards=1)
    for node in cluster.nodes:
        node.command_prefix = ["prlimit", "--nofile=160"]
    leader = cluster.start().get_status()["shards"][0]["leader"]
    # Each of these opens connections to the leader, which stay for at least 30 s.
    for node in cluster.nodes:
        if node.name != leader:
            cluster.get_status(node.name, check=False)

    def reaches_every_node():
        status = cluster.get_status(leader, check=False)
        return status and not any("has not answered" in text for text in status["problems"])

    cluster.wait_until(reaches_every_node, timeout=20)

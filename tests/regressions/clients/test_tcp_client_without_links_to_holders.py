"""A TCP client that reaches no holder reads through its node."""


def check_get_succeeds(create_cluster, shape_network, unreachable_node):
    cluster = create_cluster(6)
    network = shape_network(cluster)
    *cluster.nodes, client_host = cluster.nodes
    cluster.start()
    producer = network.connect(cluster.get_node("n2"))
    producer.create_stream("data", tolerated_failures=0)
    info = producer.put("data/0", bytes(1_000_000))
    assert [replica.node for replica in info.replicas] == ["n2"]
    with network.enter_host(client_host):
        client = cluster.connect("n1", shared_memory=False)
        network.block_traffic([client_host], [cluster.get_node(unreachable_node)])
        assert client.get("data/0", timeout=30).checksum == info.checksum


def test_get_succeeds(create_cluster, shape_network):
    check_get_succeeds(create_cluster, shape_network, "n2")

"""The timeout of a call also ends a TCP transfer, and the connection to a holder."""

import pytest

import rostrum


def test_transfer_over_a_slow_link_ends_at_the_timeout(create_cluster, shape_network):
    cluster = create_cluster(1, tolerated_failures=0, ram="900MB", failure_timeout="60s")
    network = shape_network(cluster, link_rate="30MB")
    cluster.start()
    data = bytes(240_000_000)  # It takes 8 s.
    network.connect(cluster.nodes[0]).put("data", data)
    client = cluster.connect(shared_memory=False)
    for _ in range(3):  # A short stall also ends a transfer after its timeout.
        with pytest.raises(rostrum.UnavailableError):
            client.get("data", timeout=1)
        with pytest.raises(rostrum.UnavailableError):
            client.put("data", data, timeout=1)
    assert client.stat("data").version == 1
    # StreamDataset reads this way, because its callers cannot choose a timeout.
    client.get_many([("data", 1)], timeout=5, extend_timeout=True)


def test_connection_to_a_paused_holder_ends_at_the_timeout(start_cluster):
    cluster = start_cluster(3, shards=1, failure_timeout="100s")
    leader = cluster.get_status()["shards"][0]["leader"]
    holder = next(node for node in cluster.nodes if node.name != leader)
    producer = holder.connect()
    producer.create_stream("data", tolerated_failures=0)
    assert cluster.get_holders(producer.put("data", bytes(1_000_000))) == [holder]
    client = cluster.connect(leader, shared_memory=False)
    holder.freeze()
    with pytest.raises(rostrum.UnavailableError) as error:
        client.get("data", timeout=1)
    assert "handshake timed out" not in str(error.value)  # That takes 10 s.

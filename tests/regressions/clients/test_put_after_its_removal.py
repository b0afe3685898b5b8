"""No attempt of a client's earlier put commits after its removal has returned."""

import time

import pytest

import rostrum


@pytest.mark.parametrize("is_link_cut", [True, False], ids=["cut_link", "intact_link"])
@pytest.mark.parametrize("removal", ["retire_after_step", "delete_stream"])
def test_removal_covers_earlier_put(create_cluster, shape_network, removal, is_link_cut):
    cluster = create_cluster(4)
    network = shape_network(cluster)
    *cluster.nodes, client_host = cluster.nodes
    cluster.start()
    with network.enter_host(client_host):
        client = cluster.nodes[0].connect()
        client.create_stream("field", max_bytes=10_000)
        for step in range(10):
            client.put("field/0", bytes(1000), step=step)
        client.put_async("field/0", bytes(1000), step=10)
        time.sleep(0.5)
        if is_link_cut:
            network.block_traffic([client_host], cluster.nodes[:1])
            network.block_traffic(cluster.nodes[:1], [client_host])
        if removal == "retire_after_step":
            client.retire_after_step("field/*", 0, timeout=30)
        else:
            client.delete_stream("field", timeout=30)
        time.sleep(2)
        versions = [(info.name, info.version, info.step) for info in client.list("field/*")]
        client.flush()
        assert all(step == 0 for _, _, step in versions)


def test_deletion_covers_put_with_unknown_outcome(create_cluster, shape_network):
    cluster = create_cluster(4, failure_timeout="30s")
    network = shape_network(cluster)
    *cluster.nodes, writer_host = cluster.nodes
    cluster.start()
    client = network.connect(cluster.nodes[0])
    with network.enter_host(writer_host):
        writer = cluster.nodes[0].connect()
        writer.put("field/0", b"first")
        network.block_traffic([writer_host], cluster.nodes)
        with pytest.raises(rostrum.OutcomeUnknownError):
            writer.put("field/0", b"second", timeout=0.3)
        client.delete_stream("field")
        network.heal_partitions()
        with client.subscribe("field/*") as subscription:
            assert subscription.poll(20) is None


@pytest.mark.parametrize("shared_memory", [True, False])
@pytest.mark.parametrize("size", [100, 1_000_000])
def test_puts_follow_a_deletion_by_another_client(start_cluster, size, shared_memory):
    cluster = start_cluster(3)
    writer = cluster.connect("n0", shared_memory=shared_memory)
    cluster.connect("n1").delete_stream("field")
    futures = [writer.put_async("field/0", bytes(size), step=step) for step in range(50)]
    assert [future.result().version for future in futures] == list(range(1, 51))


@pytest.mark.parametrize("size", [1_000_000, 68_000_000])
def test_allocation_commits_after_a_deletion_by_another_client(start_cluster, size):
    cluster = start_cluster(3, ram="128MB", disk="0")
    writer = cluster.connect("n0")
    with writer.allocate("field/0", (size,), "u1") as allocation:
        allocation.data[:] = 7
        cluster.connect("n1").delete_stream("field")
    assert (writer.get("field/0", version=1).data == 7).all()


@pytest.mark.parametrize("shared_memory", [True, False])
@pytest.mark.parametrize("node_count", [1, 3])
def test_commit_after_a_deletion_needs_no_second_copy(start_cluster, node_count, shared_memory):
    cluster = start_cluster(node_count, ram="64MB", disk="0", tolerated_failures=node_count // 2)
    client = cluster.connect("n0", shared_memory=shared_memory)
    with client.allocate("field/0", 34_000_000, "u1") as allocation:
        allocation.data[:] = 7
        cluster.connect().delete_stream("field")
    assert (client.get("field/0", version=1).data == 7).all()

"""After `recover`, copies reveal their names although the map has forgotten old deletions."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from restarts import RECOVERY_OPTIONS, start_nodes, stop_survivor


def delete_other_streams(client, count):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(client.delete_stream, (f"other{index}" for index in range(count))))


TAG_CHANGES = pytest.mark.xfail(
    reason="each forgotten deletion changes the tag", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("later_count", [0, pytest.param(5, marks=TAG_CHANGES)])
def test_copy_reveals_a_name_of_an_undeclared_stream(start_cluster, later_count):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    delete_other_streams(cluster.connect("n0"), 1030)
    stop_survivor(cluster).put("field/lost", b"state")
    survivor, *holders = cluster.nodes
    for node in holders:
        node.terminate()
    start_nodes([survivor])
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    client = survivor.connect()
    for index in range(later_count):
        client.delete_stream(f"later{index}")
    with client.subscribe("field/*") as subscription:
        for node in holders:
            node.start()
        event = subscription.poll(15)
        assert event and (event.kind, event.name) == ("lost", "field/lost")


def test_names_of_a_forgotten_deletion_stay_deleted(start_cluster):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    survivor, voter, holder = cluster.nodes
    holder.connect().put("field/deleted", bytes(100_000))
    holder.terminate()
    client = survivor.connect()
    client.delete_stream("field")
    delete_other_streams(client, 1030)
    voter.kill()
    cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    with client.subscribe("field/*") as subscription:
        voter.start()
        holder.start()
        assert subscription.poll(5) is None

"""Direct tests of promises P1 to P4, with one fault or none."""

import concurrent.futures
import random
import threading

import pytest

import rostrum
from backpressure import put_unless_full

SIZES = [0, 1, 65_536, 65_537, 1_000_003, 9_000_000]


def make_payload(seed, size):
    return random.Random(seed).randbytes(size)


@pytest.mark.parametrize("fault", ["kill", "freeze"])
@pytest.mark.parametrize("holder_index", [0, 1])
def test_p1_acknowledged_versions_survive_the_failure_of_a_holder(
    start_cluster, fault, holder_index
):
    cluster = start_cluster(6, rack_count=3)
    producer = cluster.connect("n0")
    infos = [producer.put("state/0", make_payload(size, size)) for size in SIZES]
    assert all(len({replica.rack for replica in info.replicas}) == 2 for info in infos)
    producer.close()

    failed_node = cluster.get_holders(infos[-1])[holder_index]
    getattr(failed_node, fault)()

    for node in set(cluster.nodes) - {failed_node}:
        reader = node.connect()
        for info in infos:
            fetched = reader.get(info.name, version=info.version)
            assert fetched.checksum == info.checksum
            assert bytes(fetched.data) == make_payload(info.size, info.size)


def test_p1_puts_keep_their_protection_while_the_consumers_node_is_frozen(start_cluster):
    cluster = start_cluster(6, rack_count=3)
    producer = cluster.connect("n0")
    subscription = cluster.connect("n1").subscribe(["state/*"], group="analysis")
    info = producer.put("state/0", make_payload(0, 2_000_000))
    assert {replica.node for replica in info.replicas} == {"n0", "n1"}
    assert subscription.poll(30).version == 1

    cluster.get_node("n1").freeze()
    for size in SIZES:
        info = producer.put("state/0", make_payload(size, size))
        assert len({replica.rack for replica in info.replicas if replica.node != "n1"}) == 2


def test_p2_latest_is_whole_and_never_stale(start_cluster):
    cluster = start_cluster(4, rack_count=4)
    writer = cluster.connect("n0")
    writer.create_stream("model", keep_last=1)
    payloads = [make_payload(index, size) for index, size in enumerate([900, 300_000, 2_000_000])]
    acknowledged_version = writer.put("model", payloads[1]).version
    finished = threading.Event()

    def read_latest(node, copy):
        client = cluster.connect(node)
        versions = set()
        while not finished.is_set():
            min_version = acknowledged_version
            fetched = client.get("model", copy=copy)
            assert fetched.version >= min_version
            assert bytes(fetched.data) == payloads[fetched.version % len(payloads)]
            versions.add(fetched.version)
        return len(versions)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_latest, f"n{index}", index % 2 == 0) for index in range(4)]
        try:
            for version in range(2, 300):
                assert writer.put("model", payloads[version % len(payloads)]).version == version
                acknowledged_version = version
        finally:
            finished.set()
        assert all(reader.result() > 1 for reader in readers)


def test_p3_subscriber_sees_every_version_in_order_or_as_retired(start_cluster):
    cluster = start_cluster(4, rack_count=4)
    producer = cluster.connect("n0")
    producer.create_stream("frame", keep_last=5)
    names = [f"frame/{index}" for index in range(8)]

    def put_versions(versions):
        for version in versions:
            for name in names:
                producer.put(name, make_payload(f"{name}:{version}", 70_000))

    put_versions(range(1, 21))
    positions = dict.fromkeys(names, 0)
    with (
        cluster.connect("n1").subscribe(["frame/*"]) as subscription,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        writing = executor.submit(put_versions, range(21, 61))
        while min(positions.values()) < 60:
            event = subscription.poll(30)
            assert event.version == positions[event.name] + 1
            positions[event.name] = event.last_version
            if event.kind == "data":
                assert event.version > 15
                assert bytes(event.object.data) == make_payload(
                    f"{event.name}:{event.version}", 70_000
                )
            else:
                assert event.kind == "retired"
                assert event.last_version <= producer.stat(event.name).version - 5
        writing.result()


def test_p4_full_space_refuses_puts_and_evicts_nothing(start_cluster):
    cluster = start_cluster(3, rack_count=3, ram="16MB", disk="48MB")
    client = cluster.connect("n0")
    client.create_stream("snapshot", until_consumed=["analysis"])
    size = 2_000_000
    versions = []

    def fill_space():
        for version in range(1, 100):
            versions.append(
                put_unless_full(
                    client, "snapshot/0", make_payload(version, size), timeout=5
                ).version
            )

    with pytest.raises(rostrum.BackpressureError):
        fill_space()
    assert 2 * size * len(versions) > 3 * 16_000_000
    assert client.stat("snapshot/0").version == versions[-1]

    for version in versions:
        assert bytes(client.get("snapshot/0", version=version).data) == make_payload(version, size)
        client.ack("snapshot/0", version, group="analysis")
    assert client.put("snapshot/0", make_payload(0, size)).version == versions[-1] + 1


def test_put_follows_a_protection_that_rises_before_its_commit(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, tolerated_failures=0)
    writer = client.allocate(f"{stream}/0", 1_000_000, "u1", timeout=5)
    client.update_stream(stream, tolerated_failures=1)
    assert len(writer.commit().replicas) == 2

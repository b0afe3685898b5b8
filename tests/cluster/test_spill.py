"""Objects move to disk and to idle nodes as consumers lag, and come back intact."""

import concurrent.futures
import random

import numpy as np
import pytest

from harness import EXECUTABLE, UNHEDGED_FAILURE_TIMEOUT, run_program
from payloads import (
    KIB,
    MIB,
    check_payload,
    get_heap_bytes,
    make_payload,
    put_payload,
    sum_node_field,
)


def test_prompt_consumer_causes_no_disk_write(start_cluster):
    cluster = start_cluster(3, ram="32MiB")
    producer, consumer = cluster.connect("n0"), cluster.connect("n1")
    producer.create_stream("snapshot", until_consumed=["analysis"])
    for step in range(100):
        info = put_payload(producer, "snapshot/0", step, 2 * MIB)
        check_payload(consumer, info)
        consumer.ack(info.name, info.version, group="analysis")
    assert sum_node_field(cluster.get_usage(), "disk_written_bytes") == 0


def test_stalled_subscriber_does_not_grow_the_producers_node(start_cluster):
    cluster = start_cluster(4, ram="16MiB", disk="512MB")
    producer = cluster.connect("n0")
    producer.create_stream("snapshot", until_consumed=["analysis"])
    with cluster.connect("n1").subscribe(["snapshot/*"], group="analysis") as subscription:
        infos = [put_payload(producer, "snapshot/0", step, MIB) for step in range(50)]
        heap_bytes = get_heap_bytes(cluster.nodes[0])
        infos += [put_payload(producer, "snapshot/0", step, MIB) for step in range(50, 250)]
        assert get_heap_bytes(cluster.nodes[0]) <= heap_bytes + 32 * MIB
        for info in infos:
            event = subscription.poll(60)
            assert (event.version, event.object.checksum) == (info.version, info.checksum)
            event.ack()
    cluster.wait_for_status(lambda status: sum_node_field(status, "disk_used_bytes") == 0)


def test_sixteen_times_the_ram_in_mixed_sizes_while_reading_the_oldest(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="1GiB")
    producer, reader = cluster.connect("n0"), cluster.connect("n1")
    generator = random.Random(1)
    sizes = [0, 1, 5 * KIB, 64 * KIB, 64 * KIB + 1, 300 * KIB, 3 * MIB + 1, 7 * MIB, 20 * MIB]
    infos = []
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        reads = []
        while sum(info.size for info in infos) < 16 * 3 * 16 * MIB:
            infos.append(put_payload(producer, "mixed/0", len(infos), generator.choice(sizes)))
            reads.append(executor.submit(check_payload, reader, infos[len(infos) // 4], copy=False))
        for read in reads:
            read.result()
    for info in infos:
        check_payload(producer, info)


def test_replicas_overflow_from_a_node_that_cannot_spill(create_cluster, fault_library):
    cluster = create_cluster(4, ram="32MiB")
    cluster.nodes[0].preload_fault_library(fault_library)
    client = cluster.start().connect("n0")
    cluster.nodes[0].fault_file.write_text("write error")
    infos = [put_payload(client, "snapshot/0", step, MIB) for step in range(24)]
    assert all(cluster.nodes[0] in cluster.get_holders(info) for info in infos)

    cluster.wait_until(lambda: cluster.nodes[0].get_usage()["ram_used_bytes"] < 23 * MIB)
    for info in infos:
        assert len(set(cluster.get_holders(client.stat(info.name, info.version)))) == 2
    cluster.nodes[1].kill()
    for info in infos:
        check_payload(client, info)


@pytest.mark.parametrize("size", [40 * KIB, MIB])
def test_sequential_gets_read_ahead_without_fetching_a_version_twice(start_cluster, size):
    cluster = start_cluster(3, failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    producer = cluster.connect("n0")
    infos = [put_payload(producer, "reduced/0", step, size) for step in range(40)]
    node = cluster.add_node()
    consumer = node.connect()
    for info in infos[:4]:
        check_payload(consumer, info)
    cluster.wait_until(lambda: node.get_usage()["received_bytes"] >= 8 * size)
    for info in infos[4:]:
        check_payload(consumer, info)
    assert node.get_usage()["received_bytes"] == len(infos) * size


def test_holders_load_the_versions_that_do_not_fit_on_the_consumers_node(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="512MB", local_spill_only=True)
    producer = cluster.connect("n0")
    infos = [put_payload(producer, "reduced/0", step, MIB) for step in range(150)]
    node = cluster.add_node()
    consumer = node.connect()
    for info in infos[:40]:
        check_payload(consumer, info)
    cluster.wait_for_status(lambda status: sum_node_field(status, "disk_read_bytes") > 46 * MIB)
    assert node.get_usage()["received_bytes"] <= 44 * MIB

    cluster.nodes[1].freeze()
    for info in infos[40:]:
        check_payload(consumer, info)


def test_holders_load_the_backlog_of_a_subscription(start_cluster):
    cluster = start_cluster(3, ram="16MiB", disk="512MB", local_spill_only=True)
    producer = cluster.connect("n0")
    infos = [put_payload(producer, "reduced/0", step, MIB) for step in range(150)]
    node = cluster.add_node()
    with node.connect().subscribe(["reduced/0"]) as subscription:
        checksums = [subscription.poll(60).object.checksum for _ in infos[:40]]
        cluster.wait_for_status(lambda status: sum_node_field(status, "disk_read_bytes") > 46 * MIB)
        assert node.get_usage()["received_bytes"] <= 44 * MIB

        cluster.nodes[1].freeze()
        checksums += [subscription.poll(60).object.checksum for _ in infos[40:]]
    assert checksums == [info.checksum for info in infos]


@pytest.mark.parametrize("size", [2**31 + 1, 2**32 + 1])
def test_object_beyond_32_bit_sizes_streams_through_the_disk(start_cluster, disk_directory, size):
    cluster = start_cluster(2, tolerated_failures=0, disk="6GiB")
    data = np.memmap(disk_directory / "input", np.uint8, "w+", shape=size)
    marker_offsets = np.append(np.arange(0, size, MIB - 1), size - 1)
    data[marker_offsets] = np.random.default_rng(1).integers(1, 256, len(marker_offsets))
    cluster.run_cli("put", "huge", data.filename, "--node=n0", "--timeout=280")

    client = cluster.connect("n1")
    result = client.get("huge", timeout=280)
    for offset in range(0, size, 64 * MIB):
        block = slice(offset, offset + 64 * MIB)
        assert np.array_equal(result.data[block], data[block])

    client.retire("huge", 1)
    client.put("huge", result.data, timeout=280)
    command = '"$0" get huge --space="$1" --node=n0 --timeout=280 -o - | cmp - "$2"'
    run_program("sh", "-c", command, EXECUTABLE, cluster.space, data.filename)


def test_forwarded_put_returns_to_its_own_node_when_a_target_dies(start_cluster):
    cluster = start_cluster(3, ram="32MB")
    client = cluster.connect("n0")
    client.create_stream("pinned", tolerated_failures=0)
    # These occupy the RAM of n0, so that it forwards a later put to both other nodes.
    pinned_writers = [client.allocate(f"pinned/{index}", (4_000_000,), "u1") for index in range(6)]
    size = 10_000_000
    writers = {name: client.allocate(name, (size,), "u1") for name in ("data/0", "data/1")}
    for name, writer in writers.items():
        writer.data[:] = memoryview(make_payload(name, 1, size))
    cluster.nodes[2].kill()
    for name, writer in writers.items():
        assert {replica.node for replica in writer.commit().replicas} == {"n0", "n1"}
        is_intact = bytes(client.get(name).data) == make_payload(name, 1, size)
        assert is_intact, f"{name} has wrong bytes"
    for writer in pinned_writers:
        writer.abort()

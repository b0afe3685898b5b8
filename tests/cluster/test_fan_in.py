"""Many readers of one object, and the failure of a source during a get."""

import concurrent.futures
import json
import os
import pathlib
import time

import pytest

from harness import UNHEDGED_FAILURE_TIMEOUT, run_cli

OBJECT_SIZE = 16_000_000
# One transfer takes 4 s, so a fault occurs in the middle of it.
LINK_RATE = "4MB"
# Long enough for a node's clients to fail over.
PAUSE_SECONDS = 1


def read_concurrently(clients, data, during_transfer=lambda: None):
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as pool:
        reads = [pool.submit(client.get, "model", version=1, copy=False) for client in clients]
        during_transfer()
        assert all(read.result().data == data for read in reads)


def get_counters(cluster, key):
    return {node["name"]: node[key] for node in cluster.get_usage()["nodes"]}


def read_link_received_bytes(node):
    """Return what the node and its clients have received on a shaped network."""
    statistics = pathlib.Path(f"/proc/{node.pid}/net/dev").read_text()
    return int(statistics.split("eth0:")[1].split()[0])


def wait_until_receiving(cluster, nodes):
    def have_all_received():
        received = get_counters(cluster, "received_bytes")
        return all(received[node.name] > 0 for node in nodes)

    cluster.wait_until(have_all_received, description="the transfers to start")


@pytest.fixture
def publish_model(create_cluster, shape_network):
    def publish(reader_count):
        cluster = create_cluster(reader_count + 2)
        network = shape_network(cluster, link_rate=LINK_RATE)
        producer = network.connect(cluster.start().nodes[0])
        producer.create_stream("model", keep_last=1)
        data = os.urandom(OBJECT_SIZE)
        holders = cluster.get_holders(producer.put("model", data))
        readers = [node for node in cluster.nodes if node not in holders]
        return cluster, network, data, holders, readers

    return publish


def test_readers_on_one_node_share_one_transfer(start_cluster):
    cluster = start_cluster(3, failure_timeout=UNHEDGED_FAILURE_TIMEOUT)
    data = os.urandom(OBJECT_SIZE)
    holders = cluster.get_holders(cluster.connect("n0").put("model", data))
    (reader,) = set(cluster.nodes) - set(holders)
    read_concurrently([reader.connect() for _ in range(32)], data)
    assert get_counters(cluster, "received_bytes")[reader.name] < 2 * OBJECT_SIZE


def test_holders_send_few_copies_to_300_readers(publish_model):
    cluster, network, data, holders, readers = publish_model(12)
    before = get_counters(cluster, "sent_bytes")
    read_concurrently([network.connect(node) for _ in range(25) for node in readers], data)
    sent = get_counters(cluster, "sent_bytes")
    received = get_counters(cluster, "received_bytes")
    assert max(sent[node.name] - before[node.name] for node in holders) <= 2 * OBJECT_SIZE
    assert max(received[node.name] for node in readers) <= 1.25 * OBJECT_SIZE


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_get_continues_from_another_replica_when_its_source_fails(publish_model, fault):
    cluster, network, data, holders, readers = publish_model(1)
    before = get_counters(cluster, "sent_bytes")

    def fail_source():
        wait_until_receiving(cluster, readers)
        sent = get_counters(cluster, "sent_bytes")
        getattr(max(holders, key=lambda node: sent[node.name] - before[node.name]), fault)()

    read_concurrently([network.connect(readers[0])], data, fail_source)


def test_readers_survive_a_frozen_holder_and_a_killed_relay(publish_model):
    cluster, network, data, holders, readers = publish_model(8)

    def fail_nodes():
        wait_until_receiving(cluster, readers)
        holders[0].freeze()
        readers[0].kill()

    read_concurrently([network.connect(node) for node in readers], data, fail_nodes)


def test_pause_of_a_readers_node_costs_no_second_transfer(publish_model):
    cluster, network, data, _holders, readers = publish_model(6)
    initial_bytes = read_link_received_bytes(readers[0])

    def pause_node():
        wait_until_receiving(cluster, readers)
        readers[0].freeze()
        time.sleep(PAUSE_SECONDS)
        readers[0].resume()

    read_concurrently([network.connect(node) for node in readers], data, pause_node)
    assert read_link_received_bytes(readers[0]) - initial_bytes < 1.5 * OBJECT_SIZE


def test_readers_finish_a_model_that_is_superseded(publish_model):
    cluster, network, data, holders, readers = publish_model(6)

    def supersede_model():
        wait_until_receiving(cluster, readers)
        assert network.connect(holders[0]).put("model", b"newer").version == 2

    read_concurrently([network.connect(node) for node in readers], data, supersede_model)


def test_readers_relay_an_object_that_is_on_disk(start_cluster):
    cluster = start_cluster(3, ram="16MB")
    data = os.urandom(2 * OBJECT_SIZE)
    cluster.connect("n0").put("model", data)
    readers = [cluster.add_node(ram="64MB") for _ in range(6)]
    read_concurrently([node.connect() for node in readers], data)
    sent = get_counters(cluster, "sent_bytes")
    assert sum(sent[node.name] for node in readers) > 0


@pytest.mark.parametrize("option", ["--subscribe", "--striped-relay"])
def test_bench_fan_in_verifies_every_reader(option):
    arguments = ["--readers=4", "--size=8MB", "--json", option]
    result = run_cli("bench", "fan-in", *arguments, check=False)
    if "create a network namespace" in result.stderr:
        pytest.skip(result.stderr)
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["read"]["count"] == 4

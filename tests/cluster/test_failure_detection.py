"""Which nodes are declared dead under overload and partitions.

ROSTRUM_SATURATION_SECONDS (default 10) sets the length of the overload.
"""

import concurrent.futures
import contextlib
import os
import sys
import time

import pytest

import rostrum
from harness import spawn_process
from payloads import MIB, check_payload, put_payload, sum_node_field
from shaped_network import open_shaped_network
from versions import check_versions, put_versions, wait_for_protection

SATURATION_SECONDS = float(os.environ.get("ROSTRUM_SATURATION_SECONDS", "10"))

SPIN_SCRIPT = "while True: pass"
WRITE_SCRIPT = """
import os, sys
data, descriptor = os.urandom(2**26), os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
while True:
    os.pwrite(descriptor, data, 0)
    os.fsync(descriptor)
"""


@contextlib.contextmanager
def restrict_to_cores(core_count):
    """Confine this thread, and the threads and processes that it starts."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:core_count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


@contextlib.contextmanager
def saturate_cores_and_disk(directory):
    with contextlib.ExitStack() as cleanup:
        for index, script in enumerate([SPIN_SCRIPT] * 6 + [WRITE_SCRIPT] * 2):
            process = spawn_process([sys.executable, "-c", script, directory / f"load-{index}"])
            cleanup.callback(process.wait)
            cleanup.callback(process.kill)
        yield


def exchange_objects(producer, consumer, name):
    end_time = time.monotonic() + SATURATION_SECONDS
    step = 0
    while time.monotonic() < end_time:
        check_payload(consumer, put_payload(producer, name, step := step + 1, 4 * MIB))


@pytest.mark.parametrize("link_rate", [None, "5MB"])
def test_saturation_causes_no_death_and_no_repair(create_cluster, link_rate):
    cluster = create_cluster(6, rack_count=3, ram="32MB", disk="1GB")
    links = open_shaped_network(cluster, link_rate) if link_rate else contextlib.nullcontext()
    with restrict_to_cores(2), links as network:
        cluster.start()
        clients = [network.connect(node) if network else node.connect() for node in cluster.nodes]
        clients[0].create_stream("load", keep_last=6)
        with (
            saturate_cores_and_disk(cluster.directory),
            concurrent.futures.ThreadPoolExecutor(12) as executor,
        ):
            exchanges = [
                executor.submit(
                    exchange_objects, clients[index % 6], clients[(index + 3) % 6], f"load/{index}"
                )
                for index in range(12)
            ]
            while concurrent.futures.wait(exchanges, timeout=2).not_done:
                assert cluster.get_status()["versions"]["under_protected"] == 0
            for exchange in exchanges:
                exchange.result()

        status = wait_for_protection(cluster)
    assert [node["incarnation"] for node in status["nodes"]] == [1] * 6
    assert not any("declaring node" in node.read_log() for node in cluster.nodes)
    suspicion_count = cluster.nodes[0].read_log().count("] 0 nodes are suspect")
    print(f"sent {sum_node_field(status, 'sent_bytes')} bytes; {suspicion_count} suspicions")


@pytest.mark.parametrize("direction", ["inbound", "outbound", "both"])
def test_only_the_minority_side_of_a_partition_dies_and_it_rejoins(create_cluster, direction):
    cluster = create_cluster(8, rack_count=4, failure_timeout="2s")
    with open_shaped_network(cluster) as network:
        leader = cluster.get_node(cluster.start().get_status()["controller"]["leader"])
        minority = [node for node in cluster.nodes if node.rack == leader.rack]
        majority = [node for node in cluster.nodes if node.rack != leader.rack]
        minority_client, client = network.connect(leader), network.connect(majority[0])
        versions = put_versions(minority_client)

        if direction != "outbound":
            network.block_traffic(majority, minority)
        if direction != "inbound":
            network.block_traffic(minority, majority)
        versions += put_versions(client)
        check_versions(client, versions)
        with network.enter_host(leader), pytest.raises(rostrum.UnavailableError):
            minority_client.get("data/0", timeout=4)

        def list_dead_nodes():
            nodes = cluster.get_status(majority[0].name)["nodes"]
            return [cluster.get_node(node["name"]) for node in nodes if node["state"] == "dead"]

        cluster.wait_until(lambda: list_dead_nodes() == minority)
        network.heal_partitions()
        status = wait_for_protection(cluster)
        assert [node["incarnation"] for node in status["nodes"]] == [
            2 if node in minority else 1 for node in cluster.nodes
        ]
        check_versions(minority_client, versions)


def test_two_small_racks_do_not_become_isolated_when_the_largest_dies(create_cluster):
    cluster = create_cluster(0, rack_count=3, ram="16MB", failure_timeout="8s")
    for rack in ["r0", "r1"] + 8 * ["r2"]:
        cluster.add_node(rack, start=False)
    cluster.start()
    for node in cluster.nodes[2:]:
        node.kill()

    def has_rack_died():
        status = cluster.get_status("n0")
        assert not any("cannot reach most" in problem for problem in status["problems"])
        return sum(node["state"] == "dead" for node in status["nodes"]) == 8

    cluster.wait_until(has_rack_died)


def test_isolated_node_rarely_rereads_the_contact_files(start_cluster):
    cluster = start_cluster(3, failure_timeout="1s")
    contact = (cluster.space / "contacts/n1").read_text() + 16_000 * " "
    for index in range(2000):
        (cluster.space / f"contacts/stale{index}").write_text(contact)
    for node in cluster.nodes[1:]:
        node.freeze()
    cluster.wait_until(lambda: "reaches 0 of" in cluster.nodes[0].read_log())

    def count_contact_reads():
        with open(f"/proc/{cluster.nodes[0].pid}/io") as counters:
            return int(counters.readline().split()[1]) // len(contact)

    time.sleep(4)
    start_count = count_contact_reads()
    time.sleep(4)
    assert count_contact_reads() - start_count <= 2 * 96

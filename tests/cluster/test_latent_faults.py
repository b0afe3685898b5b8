"""A disk fault is noticed before the next failure, and an error alone deletes no copy."""

import contextlib
import time

import pytest

from disk_faults import list_spill_files
from payloads import KIB, MIB, check_payload, put_payload
from versions import list_voters, wait_for_protection

OPTIONS = {"ram": "16MiB", "failure_timeout": "2s"}
LARGER_THAN_RAM = 17 * MIB


@pytest.fixture
def faulty_cluster(create_cluster, fault_library):
    """Five nodes, and the file that selects the fault of n0's spill directory."""
    cluster = create_cluster(5, **OPTIONS)
    cluster.nodes[0].preload_fault_library(fault_library)
    return cluster.start(), cluster.nodes[0].fault_file


def put_on_disk(node, count=3):
    """Put versions of which `node` has a replica on its disk only."""
    client = node.connect()
    return [put_payload(client, "data/0", step, LARGER_THAN_RAM) for step in range(count)]


def list_holders(cluster, client, info):
    return cluster.get_holders(client.stat(info.name, version=info.version))


def start_nodes(nodes):
    for node in nodes:
        node.start(wait=False)


@pytest.mark.parametrize("fault", ["hang", "read error", "write error"])
def test_failed_disk_of_an_idle_node_is_reported_and_its_replicas_are_replaced(
    faulty_cluster, fault
):
    cluster, fault_file = faulty_cluster
    node, client = cluster.nodes[0], cluster.connect("n1")
    infos = put_on_disk(node)
    fault_file.write_text(fault)
    cluster.wait_for_status(
        lambda status: any('"n0"' in text and "disk" in text for text in status["problems"]), 30
    )
    cluster.wait_until(lambda: all(node not in list_holders(cluster, client, i) for i in infos))
    for info in infos:
        assert len(list_holders(cluster, client, info)) == 2
        check_payload(client, info)

    fault_file.unlink()
    cluster.wait_until(lambda: not node.get_status()["disk_error"] and not list_spill_files(node))
    assert node in cluster.get_holders(put_on_disk(node, count=1)[0])


def test_read_errors_of_the_last_holder_delete_nothing(faulty_cluster):
    cluster, fault_file = faulty_cluster
    node = cluster.nodes[0]
    (info,) = put_on_disk(node, count=1)
    (other_holder,) = set(cluster.get_holders(info)) - {node}
    other_holder.kill()
    fault_file.write_text("read error")
    other_holder.wait_for_state("dead")
    cluster.wait_until(lambda: "bad copy" in node.read_log())
    fault_file.unlink()

    check_payload(cluster.connect(), info)
    wait_for_protection(cluster, [other_holder])


def test_files_that_are_unreadable_at_startup_are_recovered_later(faulty_cluster):
    cluster, fault_file = faulty_cluster
    node = cluster.nodes[0]
    cluster.connect().create_stream("data", tolerated_failures=0)
    (info,) = put_on_disk(node, count=1)
    node.terminate()
    fault_file.write_text("read error")
    node.start()
    cluster.wait_until(lambda: "Input/output error" in node.read_log())
    fault_file.unlink()

    wait_for_protection(cluster)
    check_payload(cluster.connect(), info)


def test_deleted_spill_files_are_repaired_without_a_read(start_cluster):
    cluster = start_cluster(5, **OPTIONS)
    node = cluster.nodes[0]
    infos = put_on_disk(node)
    for path in list_spill_files(node):
        path.unlink()
    cluster.wait_until(lambda: "No such file" in node.get_status()["disk_error"], 20)
    cluster.wait_until(lambda: f"{len(infos)} replicas" in node.get_status()["disk_error"])
    wait_for_protection(cluster)

    (other_holder,) = set(cluster.get_holders(infos[0])) - {node}
    other_holder.kill()
    for info in infos:
        check_payload(node.connect(), info)


@pytest.mark.parametrize("size", [100 * KIB, MIB])
def test_down_rewrites_damaged_spill_headers(start_cluster, size):
    cluster = start_cluster(3, **OPTIONS)
    node = cluster.nodes[0]
    client = node.connect()
    infos = [put_payload(client, "data/0", step, size) for step in range(32 * MIB // size)]
    for path in list_spill_files(node):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            header = bytearray(file.read(32).ljust(32))
            header[30] ^= 1
            file.seek(0)
            file.write(header)
    cluster.run_cli("down")
    assert all(stopped_node.wait_for_exit() == 0 for stopped_node in cluster.nodes)

    start_nodes(cluster.nodes[:2])
    client = node.connect()
    for info in infos:
        check_payload(client, info)


def test_flush_fails_if_a_damaged_spill_header_cannot_be_rewritten(faulty_cluster):
    cluster, fault_file = faulty_cluster
    node, *others = cluster.nodes
    put_on_disk(node, count=1)
    for other in others:
        other.kill()  # Repair would replace the replica.
    fault_file.write_text("full")
    with list_spill_files(node)[0].open("r+b") as file:
        file.write(bytes(32))
    result = cluster.run_cli("node", "--stop", "--name", node.name, check=False)
    assert node.wait_for_exit() != 0
    assert "not confirmed as saved" in result.stderr


def test_holders_that_boot_late_make_no_disk_copy_surplus(start_cluster):
    cluster = start_cluster(10, shards=1, failure_timeout="2s")
    first_holder = cluster.nodes[0]
    client = first_holder.connect()
    infos = [put_payload(client, "data/0", step, 100 * KIB) for step in range(30)]
    first_holder.terminate()
    groups = list_voters(wait_for_protection(cluster, [first_holder]))
    client = cluster.connect("n1")
    # Every group has to recover without these nodes.
    late_nodes = next(
        holders
        for holders in (list_holders(cluster, client, info) for info in infos)
        if not any({node.name for node in holders} <= voters for voters in groups)
    )
    for node in cluster.nodes[1:]:
        node.freeze()
    for node in cluster.nodes:
        node.kill()

    start_nodes(node for node in cluster.nodes if node not in late_nodes)
    first_holder.wait_for_state("up")
    time.sleep(3)
    start_nodes(late_nodes)
    cluster.wait_until_ready()
    client = cluster.connect()
    for info in infos:
        check_payload(client, info)
    wait_for_protection(cluster)

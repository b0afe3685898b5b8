"""After SIGTERM to every node, those that still flush do not take flushed versions for lost."""

import contextlib
import time

import pytest

import rostrum
from harness import wait_until
from restarts import resume_space
from run_steps import wait_for_run


def test_flushed_step_is_neither_lost_nor_rolled_back(create_cluster, fault_library):
    cluster = create_cluster(9, rack_count=3, ram="16MB", shards=2, failure_timeout="2s")
    for node in cluster.nodes:
        node.preload_fault_library(fault_library)
    cluster.start()
    run = cluster.connect("n0").begin_run("field", name_count=1)
    for step in range(1, 6):
        info = cluster.connect(f"n{step}").put("field/0", bytes(100_000), step=step, run=run.id)
    for node in cluster.nodes:  # Every node has something to flush.
        node.connect().put(f"other/{node.name}", bytes(100_000))
    fast_nodes = cluster.get_holders(info)
    slow_nodes = [node for node in cluster.nodes if node not in fast_nodes]
    client = slow_nodes[0].connect()

    for node in slow_nodes:
        node.fault_file.write_text("hang")
    for node in cluster.nodes:
        node.process.terminate()
    assert [node.wait_for_exit() for node in fast_nodes] == [0, 0]
    with pytest.raises(rostrum.UnavailableError):
        client.get("field/0", step=5, timeout=8)
    with contextlib.suppress(rostrum.UnavailableError):
        client.begin_run("field", name_count=1, timeout=2)
    for node in slow_nodes:
        node.fault_file.write_text("")
    assert [node.wait_for_exit() for node in slow_nodes] == [0] * len(slow_nodes)

    resume_space(cluster)
    assert cluster.connect().begin_run("field", name_count=1, timeout=60).step == 5


def test_node_that_flushes_first_is_not_declared_dead(create_cluster, fault_library):
    cluster = create_cluster(6, rack_count=3, ram="16MB", shards=2, failure_timeout="1s")
    for node in cluster.nodes:
        node.preload_fault_library(fault_library)
    cluster.start()
    for node in cluster.nodes:
        node.connect().put(f"field/{node.name}", bytes(100_000))
    *slow_nodes, fast_node = cluster.nodes
    log_offsets = [len(node.read_log()) for node in slow_nodes]
    for node in slow_nodes:
        node.fault_file.write_text("hang")
    for node in cluster.nodes:
        node.process.terminate()
    assert fast_node.wait_for_exit() == 0
    time.sleep(4)  # A silent node is dead after failure_timeout.
    for node in slow_nodes:
        node.fault_file.write_text("")
    for node, offset in zip(slow_nodes, log_offsets, strict=True):
        assert node.wait_for_exit() == 0
        assert "declaring node" not in node.read_log()[offset:]


def test_call_through_a_flushing_node_reports_no_lost_shard(create_cluster, fault_library):
    cluster = create_cluster(9, rack_count=3, ram="16MB", shards=1, failure_timeout="1s")
    for node in cluster.nodes:
        node.preload_fault_library(fault_library)
    cluster.start()
    for node in cluster.nodes:
        node.connect().put(f"field/{node.name}", bytes(100_000))
    voters = cluster.get_status()["shards"][0]["voters"]
    fast_nodes = [cluster.get_node(name) for name in voters]
    slow_nodes = [node for node in cluster.nodes if node not in fast_nodes]
    client = slow_nodes[0].connect()

    for node in slow_nodes:
        node.fault_file.write_text("hang")
        node.process.terminate()
    for node in slow_nodes:
        wait_until(lambda node=node: "syncing replicas to disk before exit" in node.read_log())
    for node in fast_nodes:
        node.process.terminate()
    for node in fast_nodes:
        node.wait_for_exit()
    with pytest.raises(rostrum.UnavailableError):
        client.get("field/n0", timeout=4)


def test_begin_run_between_staggered_sigterms_keeps_a_flushed_step(start_cluster):
    cluster = start_cluster(9, rack_count=3, ram="16MB", shards=1, failure_timeout="1s")
    run = cluster.connect().begin_run("field", name_count=1)
    cluster.connect("n0").put("field/0", b"state", step=1, run=run.id)
    info = cluster.connect("n4").put("field/0", b"state", step=2, run=run.id)
    early_nodes = cluster.get_holders(info)
    late_nodes = [node for node in cluster.nodes if node not in early_nodes]
    client = late_nodes[0].connect()

    for node in early_nodes:
        node.process.terminate()
    for node in early_nodes:
        node.wait_for_exit()
    with contextlib.suppress(rostrum.UnavailableError, rostrum.LostError):
        client.begin_run("field", name_count=1, timeout=8)
    for node in late_nodes:
        node.process.terminate()
    for node in late_nodes:
        node.wait_for_exit()

    resume_space(cluster)
    assert cluster.connect().begin_run("field", name_count=1, timeout=60).step == 2


def stop_holder_of_newest_step(start_cluster, is_paused=False):
    """Return a cluster, a client, and the dead node that has flushed the only replica of step 2."""
    cluster = start_cluster(4, ram="16MB", shards=1, failure_timeout="2s")
    client = cluster.connect("n0")
    client.create_stream("field", tolerated_failures=0)
    run = client.begin_run("field", name_count=1)
    client.put("field/0", b"first", step=1, run=run.id)
    info = cluster.connect("n1").put("field/0", b"second", step=2, run=run.id)
    (holder,) = cluster.get_holders(info)
    if is_paused:
        holder.freeze()
        holder.wait_for_state("dead")
        holder.process.terminate()
        holder.resume()
        assert holder.wait_for_exit() == 0
    else:
        holder.terminate()
    with pytest.raises(rostrum.LostError):
        client.get("field/0", step=2, timeout=60)
    with pytest.raises(rostrum.LostError, match=f"{holder.name}.*node-remove"):
        client.begin_run("field", name_count=1, timeout=60)
    return cluster, client, holder


def test_run_resumes_from_a_flushed_step_when_its_holder_returns(start_cluster):
    _, client, holder = stop_holder_of_newest_step(start_cluster)
    holder.start(wait=False)
    assert wait_for_run(client, "field").step == 2
    assert client.get("field/0", step=2).data == b"second"


def test_run_skips_a_flushed_step_after_node_remove(start_cluster):
    cluster, client, holder = stop_holder_of_newest_step(start_cluster)
    cluster.run_cli("node-remove", holder.name)
    assert client.begin_run("field", name_count=1, timeout=60).step == 1


def test_run_skips_a_flushed_step_when_its_holder_returns_without_its_disk(start_cluster):
    _, client, holder = stop_holder_of_newest_step(start_cluster)
    holder.restart(disk="empty")
    assert client.begin_run("field", name_count=1, timeout=60).step == 1


def test_error_names_a_stopped_holder_whose_host_is_silent(create_cluster, shape_network):
    cluster = create_cluster(4, ram="16MB", shards=1, failure_timeout="2s")
    network = shape_network(cluster)
    client = cluster.start().connect("n0")
    client.create_stream("field", tolerated_failures=0)
    info = network.connect(cluster.nodes[1]).put("field/0", b"state", step=1)
    (holder,) = cluster.get_holders(info)
    holder.terminate()
    network.isolate_nodes([holder])
    with pytest.raises(rostrum.LostError):
        client.get("field/0", step=1, timeout=60)
    with pytest.raises(rostrum.LostError, match=f"{holder.name}.*node-remove"):
        client.find_complete_step("field/*", name_count=1, timeout=60)


def test_holder_that_rejoins_during_its_last_flush_keeps_its_step(start_cluster):
    _, client, holder = stop_holder_of_newest_step(start_cluster, is_paused=True)
    holder.start(wait=False)
    assert wait_for_run(client, "field").step == 2

"""A space keeps capacity for the replicas that versions with lineage lack, and still drains."""

import collections
import concurrent.futures
import contextlib
import itertools
import os
import random
import time

import pytest
from test_lineage_in_full_space import (
    MIB,
    check_readable,
    expand_input,
    fill_space,
    fill_stream,
    is_replicated,
    kill_last_node,
    put_output,
    start_space,
)

import rostrum
from backpressure import put_unless_full
from mounts import mount_ext4, start_on_ext4


def close_workers(clients):
    for client in clients:
        client.close(timeout=0.1)


def fail_stage(cluster, clients):
    """Kill a node with all workers, and let repairs fill the others. Return new clients."""
    cluster.nodes[2].kill()
    close_workers(clients)
    cluster.nodes[2].wait_for_state("dead")
    counts = collections.deque(maxlen=10)

    def is_settled(status):
        counts.append((status["recipes"]["expand"]["dependent_versions"], status["versions"]))
        return counts.count(counts[-1]) == counts.maxlen

    cluster.wait_for_complete_status(is_settled)
    return [node.connect() for node in cluster.nodes[:2]]


def restart_nodes(cluster, nodes):
    """Return a client with a new worker on each of `nodes`."""
    clients = []
    for node in nodes:
        node.terminate()
        node.start()
        clients.append(node.connect())
        clients[-1].register_recipe("expand", expand_input)
        cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    return clients


def start_workers(clients, recipe="expand"):
    for client in clients:
        client.register_recipe(recipe, expand_input)


def fill_mixed_space(clients, source, stream):
    """Put outputs on the last node, and versions whose repair competes with them."""
    infos = [put_output(clients[2], f"{stream}/lineage", [source], index) for index in range(8)]
    with contextlib.suppress(rostrum.BackpressureError):
        for client in itertools.cycle(clients):
            put_unless_full(client, f"{stream}/plain", bytes(MIB))
    return infos


def test_early_conversions_leave_capacity_for_later_ones(start_cluster):
    cluster, clients, source = start_space(start_cluster, 32, 96)
    for stream in ("model", "reduced"):
        clients[0].create_stream(stream, keep_last=1)
    fill_space(clients, source, ["field"], MIB // 2)
    with contextlib.suppress(rostrum.BackpressureError):
        for step, client in enumerate(itertools.cycle(clients)):
            client.put("model", b"%d" % step)
            put_output(client, "reduced", [client.get("model")], step, MIB // 2, timeout=2)
            client.put("model", b"")  # The input retires, so the output takes replicas.
            cluster.wait_until(lambda: clients[0].stat("reduced").protection == "replicas")
            put_unless_full(client, "log", bytes(MIB // 2))
    close_workers(clients)
    cluster.wait_for_complete_status(is_replicated)


def test_space_drains_after_another_file_has_taken_the_disk_space(create_cluster):
    cluster = create_cluster(3, rack_count=3, ram="32MiB", disk="205MiB")
    with start_on_ext4(cluster, "280M"):
        _, clients, source = start_space(lambda *_arguments, **_options: cluster)
        clients[0].create_stream("reduced", keep_last=1)
        for index in range(150):
            put_output(clients[index % 3], f"field/{index % 3}", [source], index)
        for node in cluster.nodes:
            usage = os.statvfs(node.data_directory)
            with open(node.data_directory / "other", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - 30 * MIB)
        fill_space(clients, source, ["field"], MIB)
        for _ in range(5):
            clients[0].put("reduced", bytes(MIB // 4))


def test_other_puts_leave_capacity_for_the_outputs_of_one_node(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    for index in range(20):
        put_output(clients[0], "output", [source], index)
    fill_stream(clients[1], "output")
    close_workers(clients)
    cluster.wait_for_complete_status(is_replicated)


def test_missing_replicas_stop_counting_when_their_versions_retire(start_cluster):
    _, clients, source = start_space(start_cluster)
    clients[0].create_stream("output", keep_last=1)
    for index in range(300):
        put_output(clients[0], "output", [source], index)
    for index in range(30):
        put_output(clients[0], "deleted", [source], index)
    clients[0].delete_stream("deleted")
    for _ in range(30):
        clients[0].put("plain", bytes(MIB))


def test_repair_leaves_capacity_for_the_next_stage(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    clients[0].create_stream("reduced", keep_last=1)
    for index in range(12):
        put_output(clients[0], "field/lineage", [source], index)
    fill_stream(clients[2], "field/plain")
    kill_last_node(cluster)
    for _ in range(5):
        clients[0].put("reduced", bytes(MIB))


@pytest.mark.parametrize("do_workers_fail", [False, True])
def test_next_stage_puts_after_a_reader_has_run_ahead(start_cluster, do_workers_fail):
    cluster, clients, source = start_space(start_cluster)
    clients[0].create_stream("field", until_consumed=["analysis"])
    clients[0].create_stream("reduced", keep_last=1)
    if do_workers_fail:
        infos = fill_mixed_space(clients, source, "field")
        clients = fail_stage(cluster, clients)
        start_workers(clients)
    else:
        infos = list(itertools.chain(*fill_space(clients, source, ["field"], MIB)))
        kill_last_node(cluster)
    check_readable(clients[0], infos)
    for info in infos:
        check_readable(clients[0], [info])
        clients[0].put("reduced", bytes(MIB))
        clients[0].ack(info.name, info.version, group="analysis")


def test_concurrent_readers_of_chains_finish_after_the_workers_have_restarted(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    steps = fill_space(clients, source, ["first", "second", "third"], MIB)
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    with concurrent.futures.ThreadPoolExecutor(len(steps)) as executor:
        reads = [executor.submit(check_readable, clients[0], s[-1:], timeout=150) for s in steps]
    for read in reads:
        read.result()


def test_missing_replicas_fit_after_a_restart(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    for index in range(20):
        put_output(clients[0], "output", [source], index)
    clients += restart_nodes(cluster, cluster.nodes[1:])
    fill_stream(clients[-1], "output")
    close_workers(clients)
    cluster.wait_for_complete_status(is_replicated)


@pytest.mark.parametrize("has_dead_node", [False, True])
def test_regenerated_versions_take_replicas_after_a_restart(start_cluster, has_dead_node):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="74MiB")
    if has_dead_node:
        spare_node = cluster.add_node()
        spare_node.kill()
        spare_node.wait_for_state("dead")
    clients = [node.connect() for node in cluster.nodes[:3]]
    start_workers(clients[1:])
    clients[1].put("input", b"seed")
    source = clients[1].get("input")
    clients[1].create_stream("warmup", keep_last=1)
    cluster.wait_until(
        lambda: put_output(clients[1], "warmup", [source], 0, 32).protection == "lineage"
    )
    infos = list(itertools.chain(*fill_space(clients, source, ["output"], MIB)))
    cluster.nodes[0].restart()
    check_readable(clients[1], infos)
    cluster.wait_for_status(
        lambda status: (
            status["versions"]["under_protected"] == 0 and status["survivable_failures"] == 1
        )
    )


def test_regenerated_versions_take_replicas_on_a_replacement_node(start_cluster):
    cluster = start_cluster(3, rack_count=3, ram="16MiB", disk="74MiB")

    def expand_slowly(inputs, parameters):
        # The replacement joins before most regenerations have finished.
        time.sleep(0.4 if parameters["size"] == MIB else 0)
        return expand_input(inputs, parameters)

    clients = [node.connect() for node in cluster.nodes]
    for client in clients:
        client.register_recipe("expand", expand_slowly)
    clients[1].put("input", b"seed")
    source = clients[1].get("input")
    clients[1].create_stream("warmup", keep_last=1)
    cluster.wait_until(
        lambda: put_output(clients[1], "warmup", [source], 0, 32).protection == "lineage"
    )
    infos = list(itertools.chain(*fill_space(clients, source, ["output"], MIB)))
    cluster.nodes[0].kill()
    cluster.nodes[0].wait_for_state("dead")
    cluster.add_node(rack="r0").connect().register_recipe("expand", expand_slowly)
    check_readable(clients[1], infos)
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)


@pytest.mark.parametrize("is_drained", [False, True])
def test_missing_replicas_fit_after_the_other_nodes_are_replaced(start_cluster, is_drained):
    cluster, clients, source = start_space(start_cluster)
    for index in range(20):
        put_output(clients[0], "output", [source], index)
    for node in cluster.nodes[1:]:
        clients.append(cluster.add_node(rack=node.rack).connect())
        start_workers(clients[-1:])
        if is_drained:
            cluster.run_cli("drain", node.name)
        else:
            node.kill()
            node.wait_for_state("dead")
        cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    fill_stream(clients[-1], "output")
    close_workers(clients)
    cluster.wait_for_complete_status(is_replicated)


def test_every_version_has_a_copy_after_the_workers_have_restarted(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    infos = fill_mixed_space(clients, source, "output")
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    check_readable(clients[0], infos)
    close_workers(clients)
    check_readable(cluster.connect(), infos)


def test_second_recipe_regenerates_after_the_workers_have_restarted(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    start_workers(clients, "other")
    cluster.wait_until(
        lambda: put_output(clients[2], "other", [source], 0, MIB, "other").protection == "lineage"
    )
    infos = fill_mixed_space(clients, source, "output")
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    check_readable(clients[0], infos)
    start_workers(clients, "other")
    clients[0].get("other")


def test_outputs_on_one_filesystem_take_replicas(create_cluster):
    cluster = create_cluster(3, rack_count=3, ram="16MiB", disk="1GB", worker_timeout="5s")
    with mount_ext4(cluster.directory / "data", "400M"):
        _, clients, source = start_space(lambda *_arguments, **_options: cluster.start())
        fill_space(clients, source, ["field"], MIB)
        close_workers(clients)
        cluster.wait_for_complete_status(is_replicated)


def test_holder_counts_missing_replicas_across_a_restart_until_they_exist(start_cluster):
    def count_replicas():
        return [round(node["replica_bytes"] / MIB) for node in cluster.get_status()["nodes"]]

    cluster, clients, source = start_space(start_cluster)
    infos = [put_output(clients[0], "output", [source], index) for index in range(8)]
    assert any(info.protection == "lineage" for info in infos)
    cluster.wait_until(lambda: sum(count_replicas()) == 16)
    clients += restart_nodes(cluster, cluster.nodes[:1])
    cluster.wait_until(lambda: sum(count_replicas()) == 16)
    close_workers(clients)
    cluster.wait_for_complete_status(is_replicated)
    cluster.wait_until(lambda: sum(count_replicas()) == 16 and max(count_replicas()) <= 8)


@pytest.mark.parametrize("plain_share", [0, 0.5])
def test_full_space_loses_nothing_when_its_stage_fails_with_a_rack(start_cluster, plain_share):
    cluster = start_cluster(8, rack_count=4, ram="16MiB", disk="32MiB")
    clients = [node.connect() for node in cluster.nodes]
    start_workers(clients)
    clients[0].put("input", b"seed")
    source = clients[0].get("input")
    generator, infos = random.Random(1), []
    with contextlib.suppress(rostrum.BackpressureError):
        for index, client in enumerate(itertools.cycle(clients)):
            name = f"output/{index % 8}"
            if generator.random() < plain_share:
                infos.append(put_unless_full(client, name, generator.randbytes(MIB), timeout=5))
            else:
                infos.append(put_output(client, name, [source], index, timeout=5))
    assert any(info.protection == "lineage" for info in infos)
    for node in cluster.nodes[3::4]:
        node.kill()
    close_workers(clients)
    cluster.nodes[3].wait_for_state("dead")
    clients = [node.connect() for node in cluster.nodes if node.is_running()]
    start_workers(clients)
    check_readable(clients[0], infos)
    close_workers(clients)
    cluster.wait_for_status(lambda status: status["versions"]["under_protected"] == 0)
    check_readable(cluster.connect("n0"), infos)

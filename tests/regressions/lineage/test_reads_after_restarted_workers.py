"""Outputs are readable after their stage has failed with a node of an otherwise full space."""

import concurrent.futures
import contextlib
import itertools

from test_lineage_in_full_space import MIB, check_readable, put_output, start_space
from test_missing_replicas import fail_stage, fill_mixed_space, start_workers

import rostrum
from backpressure import put_unless_full


def list_stored_versions(client, infos):
    return {info.version for info in infos if client.stat(info.name, info.version).replicas}


def test_polling_stat_blocks_no_regeneration(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    infos = fill_mixed_space(clients, source, "output")
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        reader = executor.submit(check_readable, clients[0], infos)
        while concurrent.futures.wait([reader], timeout=0.1).not_done:
            list_stored_versions(clients[1], infos)
        reader.result()


def test_regenerated_outputs_of_another_recipe_keep_their_copies(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    start_workers(clients, "other")

    def put_other_output():
        info = put_output(clients[2], "other", [source], 0, MIB, "other")
        if info.protection == "lineage":
            return info
        clients[2].retire(info.name, info.version)
        return None

    # With their missing replicas, twelve outputs take 24 MiB of the holder's limit of 30 MiB.
    infos = {"expand": [put_output(clients[2], "output/0", [source], index) for index in range(6)]}
    infos["other"] = [cluster.wait_until(put_other_output) for _ in range(6)]
    with contextlib.suppress(rostrum.BackpressureError):
        for client in itertools.cycle(clients):
            put_unless_full(client, "output/plain", bytes(MIB))
    clients = fail_stage(cluster, clients)
    start_workers(clients, "other")
    check_readable(clients[0], infos["other"])
    stored_versions = list_stored_versions(clients[0], infos["other"])
    assert stored_versions
    start_workers(clients)
    check_readable(clients[0], infos["expand"])
    assert list_stored_versions(clients[0], infos["other"]) >= stored_versions


def test_concurrent_readers_of_chains_finish(start_cluster):
    cluster, clients, source = start_space(start_cluster)
    infos = []
    for index in range(4):
        parent = source
        for depth in range(3):
            info = put_output(clients[2], f"output/{depth}", [parent], index)
            parent = clients[2].get(info.name, copy=True)
        infos.append(info)
    with contextlib.suppress(rostrum.BackpressureError):
        for client in itertools.cycle(clients):
            put_unless_full(client, "output/plain", bytes(MIB))
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    with concurrent.futures.ThreadPoolExecutor(len(infos)) as executor:
        reads = [executor.submit(check_readable, clients[0], [info], timeout=150) for info in infos]
    for read in reads:
        read.result()

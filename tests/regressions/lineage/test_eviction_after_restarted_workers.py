"""Eviction of regenerated copies, which needs repairs to have taken the reserved capacity."""

import concurrent.futures
import contextlib

from test_lineage_in_full_space import MIB, check_readable, put_output, start_space
from test_reserved_replicas import fail_stage, fill_mixed_space, start_workers

import rostrum


def list_stored_versions(client, infos):
    return {info.version for info in infos if client.stat(info.name, info.version).replicas}


def test_polling_stat_blocks_no_eviction(start_cluster):
    cluster, clients, source = start_space(start_cluster, "16MiB")
    infos = fill_mixed_space(clients, source, "output")
    clients = fail_stage(cluster, clients)
    start_workers(clients)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        reader = executor.submit(check_readable, clients[0], infos)
        while concurrent.futures.wait([reader], timeout=0.1).not_done:
            list_stored_versions(clients[1], infos)
        reader.result()


def test_eviction_spares_the_outputs_of_another_recipe(start_cluster):
    cluster, clients, source = start_space(start_cluster, "16MiB")
    start_workers(clients, "other")

    def put_other_output():
        info = put_output(clients[2], "other", [source], 0, MIB, "other")
        if info.protection == "lineage":
            return info
        clients[2].retire(info.name, info.version)
        return None

    infos = {"other": [cluster.wait_until(put_other_output) for _ in range(2)]}
    infos["expand"] = fill_mixed_space(clients, source, "output")
    clients = fail_stage(cluster, clients)
    start_workers(clients, "other")
    check_readable(clients[0], infos["other"])
    stored_versions = list_stored_versions(clients[0], infos["other"])
    assert stored_versions
    start_workers(clients)
    # These reads wait if the other recipe's copies have taken the whole reserve.
    with contextlib.suppress(rostrum.UnavailableError):
        check_readable(clients[0], infos["expand"], timeout=5)
    assert list_stored_versions(clients[0], infos["other"]) >= stored_versions

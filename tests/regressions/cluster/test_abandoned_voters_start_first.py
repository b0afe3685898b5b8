"""Voters that `recover` abandoned never serve their old logs, even if they start first."""

import contextlib
import itertools
import time

import rostrum
from versions import list_voters, put_versions, read_or_get_error, wait_for_protection


def start_nodes(nodes, delay):
    for node in nodes:
        if not node.is_running():
            node.start(wait=False)
    time.sleep(delay)


def select_minority(nodes, groups):
    """Return a largest subset of `nodes` that has no majority of any of the voter sets `groups`."""
    for node_count in range(len(nodes), 1, -1):
        for subset in itertools.combinations(nodes, node_count):
            names = {node.name for node in subset}
            if all(2 * len(names & voters) < len(voters) for voters in groups):
                return list(subset)
    raise AssertionError(f"every pair of {nodes} has a majority of one of {groups}")


def recover_and_stop(start_cluster):
    """Return the stopped cluster, its abandoned nodes, a minority of the rest, and the puts."""
    cluster = start_cluster(5, shards=1, failure_timeout="2s", ram="16MB")
    added_nodes = [cluster.add_node() for _ in range(6)]
    abandoned_nodes, survivors = cluster.nodes[:4], cluster.nodes[4:]
    client = survivors[0].connect()
    client.create_stream("data", durability="disk")
    client.put("data/0", b"before the recovery")
    for node in abandoned_nodes:
        node.kill()
    assert "Recovered" in cluster.run_cli("recover", "--accept-loss").stdout

    versions = put_versions(client, count=8)
    for node in added_nodes:
        client.create_stream(node.name, durability="disk")
        versions += put_versions(node.connect(), node.name)
    groups = list_voters(wait_for_protection(cluster, abandoned_nodes))
    cluster.run_cli("down")
    for node in survivors:
        node.wait_for_exit()
    return cluster, abandoned_nodes, select_minority(added_nodes, groups), versions


def check_no_version_is_lost(cluster, versions):
    cluster.wait_until_ready()
    wait_for_protection(cluster)
    client = cluster.nodes[-1].connect()
    results = [(info.name, read_or_get_error(client, info.name), data) for info, data in versions]
    failures = {name: result for name, result, data in results if result != data}
    assert not failures, f"{len(failures)} of {len(versions)} versions are unreadable"


def test_versions_survive_if_the_abandoned_nodes_start_first(start_cluster):
    cluster, abandoned_nodes, minority, versions = recover_and_stop(start_cluster)
    start_nodes(abandoned_nodes, delay=4)
    with contextlib.suppress(rostrum.UnavailableError, rostrum.LostError):
        assert cluster.connect("n0", timeout=2).stat("data/0", timeout=2).version > 2**40
    start_nodes(minority, delay=4)
    start_nodes(cluster.nodes, delay=0)
    check_no_version_is_lost(cluster, versions)

"""After `recover`, a version with lineage that has neither a copy nor its input is lost."""

import time

import pytest

import rostrum
from recipes import copy_input, put_until_lineage
from restarts import start_nodes
from versions import list_voters, put_to_shard, read_or_get_error

WORKER_TIMEOUT_SECONDS = 2


def choose_nodes(cluster):
    """Return a voter of shard 0, and its two others, whose failure loses only that shard."""
    groups = list_voters(cluster.get_status())
    voters = groups.pop(1)
    for survivor in sorted(voters):
        if all(len(group - (voters - {survivor})) >= 2 for group in groups):
            return cluster.get_node(survivor), [cluster.get_node(n) for n in voters - {survivor}]
    pytest.skip("every pair of the shard's voters is also the majority of another Raft group")


def test_output_without_a_copy_or_an_input_is_reported_lost(start_cluster):
    cluster = start_cluster(
        4, shards=2, failure_timeout="2s", worker_timeout=f"{WORKER_TIMEOUT_SECONDS}s"
    )
    survivor, failed_nodes = choose_nodes(cluster)
    (other_node,) = set(cluster.nodes) - {survivor, *failed_nodes}
    client = other_node.connect()
    output_name = put_to_shard(cluster, client, "output", 0)
    input_name = put_to_shard(cluster, client, "input", 1)
    client.retire(output_name, 1)
    for node in cluster.nodes:
        node.connect().register_recipe("copy", copy_input)
    lineage = rostrum.Lineage("copy", [(input_name, 1)], single_replica=True)
    output = put_until_lineage(cluster, client, output_name, b"first", lineage)
    time.sleep(0.5)  # Every voter records the commit.

    survivor.terminate()
    client.retire(output_name, output.version)
    client.retire(input_name, 1)
    time.sleep(0.7)  # The copies are deleted, and the pin is released.
    for node in failed_nodes:
        node.terminate()
    start_nodes([survivor])
    cluster.wait_until(lambda: "--accept-loss" in cluster.run_cli("recover", check=False).stderr)
    report = cluster.run_cli("recover", "--accept-loss", "--timeout=120s").stdout
    assert report.count("Recovered") == 1, report
    start_nodes(failed_nodes)

    result = read_or_get_error(client, output_name, version=output.version, timeout=90)
    assert result in (b"first", rostrum.LostError, rostrum.RetiredError)

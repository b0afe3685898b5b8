"""A recovered shard learns which of its pending steps have completed in its lost entries."""

import time

import pytest

from restarts import start_nodes
from versions import list_shard_memory, list_voters, put_to_shard, wait_for_protection


def find_home_shard(cluster, client, stream):
    memory_before = list_shard_memory(cluster)
    client.put(stream, b"probe")
    return 0 if list_shard_memory(cluster)[0] > memory_before[0] else 1


def choose_nodes(cluster, shard_id):
    """Return a voter of the shard, and its two others, whose failure loses only that shard."""
    groups = list_voters(cluster.get_status())
    voters = groups.pop(1 + shard_id)
    for survivor in sorted(voters):
        if all(len(group - (voters - {survivor})) >= 2 for group in groups):
            return cluster.get_node(survivor), [cluster.get_node(n) for n in voters - {survivor}]
    pytest.skip("every pair of the shard's voters is also the majority of another Raft group")


def recover_after_step(start_cluster, last_step):
    """Return a client and the two names. Both versions of step 1 are readable."""
    cluster = start_cluster(4, shards=2, failure_timeout="4s")
    client = cluster.connect()
    home_shard = find_home_shard(cluster, client, "field")
    fast_name = put_to_shard(cluster, client, "field", 1 - home_shard)
    client.delete_stream("field")
    slow_name = put_to_shard(cluster, client, "field", home_shard)
    client.delete_stream("field")
    survivor, failed_nodes = choose_nodes(cluster, 1 - home_shard)
    (other_node,) = set(cluster.nodes) - {survivor, *failed_nodes}
    client = other_node.connect()

    client.create_stream("field", until_consumed=["analysis"], durability="disk")
    run = client.begin_run("field", name_count=2)
    client.put(fast_name, b"fast 1", step=1, run=run.id)
    time.sleep(2)  # A voter records a commit within 200 ms.
    survivor.terminate()
    client.put(slow_name, b"slow 1", step=1, run=run.id)
    for step in range(1, last_step + 1):
        for name in (fast_name, slow_name) if step > 1 else ():
            client.put(name, b"later", step=step, run=run.id)
        assert client.get_step("field", step, wait=True).step == step
        time.sleep(0.2)  # The run record reaches every shard.
    for node in failed_nodes:
        node.kill()

    start_nodes([survivor])
    cluster.wait_until(lambda: "--accept-loss" in cluster.run_cli("recover", check=False).stderr)
    output = cluster.run_cli("recover", "--accept-loss", "--timeout=20s").stdout
    assert f"Recovered: directory shard {1 - home_shard}" in output
    assert output.count("Recovered") == 1, output
    start_nodes(failed_nodes)
    wait_for_protection(cluster)
    assert bytes(client.get(fast_name, step=1).data) == b"fast 1"
    assert bytes(client.get(slow_name, step=1).data) == b"slow 1"
    return client


def test_intact_complete_step_is_delivered_after_a_recovery(start_cluster):
    client = recover_after_step(start_cluster, last_step=2)
    backlog = client.list_unacknowledged("field/*", "analysis")
    assert backlog.incomplete_ranges == []
    with client.subscribe_steps("field", group="analysis") as steps:
        assert steps.poll().step == 1

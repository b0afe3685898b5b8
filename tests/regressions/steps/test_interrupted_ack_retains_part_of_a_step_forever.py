"""The next reader finishes an `ack` that reached only some shards before its reader ended."""

import subprocess
import sys
import time

import pytest

from harness import make_environment, spawn_process

RANK_COUNT = 12
STEP_COUNT = 6
READER = """
import sys, rostrum
reader = (0, 1) if sys.argv[2] == "collective" else None
for step in rostrum.connect(node=sys.argv[1]).subscribe_steps("field", "analysis", reader=reader):
    print(step.step, flush=True)
    sys.stdin.readline()
    step.ack()
"""


def list_retained_versions(start_cluster, kind):
    cluster = start_cluster(5, shards=4)
    client = cluster.connect()
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", RANK_COUNT).id
    for step in range(STEP_COUNT):
        for rank in range(RANK_COUNT):
            client.put(f"field/{rank}", b"state", step=step, run=run)
    client.close_stream("field")

    # The failure of the home shard's leader stops a collective ack before any shard applies it.
    for shard_index in range(2):
        leader = cluster.get_node(cluster.get_status()["shards"][shard_index]["leader"])
        reader_node = next(node for node in cluster.nodes if node is not leader)
        with spawn_process(
            [sys.executable, "-c", READER, reader_node.name, kind],
            env=make_environment(cluster.space),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as reader:
            reader.stdout.readline()
            leader.freeze()
            reader.stdin.write(b"\n")
            reader.stdin.flush()
            time.sleep(0.02)
            reader.kill()
        leader.restart()
        cluster.wait_until_ready()

    reader = (0, 1) if kind == "collective" else None
    with client.subscribe_steps("field", "analysis", reader=reader) as steps:
        for step in steps:
            step.ack()
    return [(info.name, info.step) for info in client.list_versions("field/*")]


@pytest.mark.parametrize("kind", ["collective", "shared"])
def test_restarted_reader_consumes_the_whole_stream(start_cluster, kind):
    assert list_retained_versions(start_cluster, kind) == []

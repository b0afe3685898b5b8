"""A partial checkpoint keeps the only copy of an omitted stream's lost version."""

import os

import rostrum
from local_space import open_local_space
from versions import read_or_get_error

WEIGHTS = os.urandom(1_000_000)


def test_partial_checkpoint_keeps_the_last_copy(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(7, tolerated_failures=2, failure_timeout="2s")
    client = cluster.connect()
    client.create_stream("model", tolerated_failures=1)
    holders = cluster.get_holders(client.put("model/weights", WEIGHTS))
    client.put("log/0", b"intact")
    cluster.run_cli("checkpoint", checkpoint)

    for node in holders:
        node.kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    result = cluster.run_cli("checkpoint", checkpoint, "--stream=log", check=False)

    with open_local_space(disk_directory / "next job") as space:
        space.start("--restore", checkpoint, node_count=3)
        with rostrum.connect(space.path) as client:
            restored = read_or_get_error(client, "model/weights")
    is_intact = restored == WEIGHTS
    assert is_intact, f"checkpoint exited with {result.returncode}; the get gave {restored!r:.60}"

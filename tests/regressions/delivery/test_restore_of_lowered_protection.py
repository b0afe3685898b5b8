"""A stream whose tolerated_failures was lowered needs only its present value in a new space."""

import rostrum
from local_space import open_local_space


def test_restore_needs_only_the_present_protection(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(7, ram="16MB", shards=1, tolerated_failures=3)
    client = cluster.connect()
    client.create_stream("model", tolerated_failures=2)
    client.update_stream("model", tolerated_failures=1)
    client.put("model/weights", b"trained")
    cluster.run_cli("checkpoint", checkpoint)
    with open_local_space(disk_directory / "target") as space:
        for node_count in (3, 5):
            space.start("--restore", checkpoint, node_count=node_count)
            with rostrum.connect(space.path) as restored:
                if node_count == 5:  # A restarted stage repeats its declaration.
                    restored.create_stream("model", tolerated_failures=2)
                assert restored.get_stream("model").tolerated_failures == 1
                assert restored.get("model/weights").data == b"trained"
            space.run("down", "--discard")

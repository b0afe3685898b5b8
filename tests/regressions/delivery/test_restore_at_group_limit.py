"""A checkpoint restores a name that has reached the limit of groups."""

import rostrum
from local_space import open_local_space


def test_checkpoint_at_the_group_limit_restores(start_cluster, disk_directory):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("model", until_consumed=["archive"], keep_last=1)
    client.put("model/weights", b"trained")
    for group in [*(f"job{index}" for index in range(1024)), "archive"]:
        client.ack("model/weights", 1, group)
    checkpoint = disk_directory / "checkpoint"
    cluster.run_cli("checkpoint", checkpoint)
    with open_local_space(disk_directory / "target") as target:
        result = target.start("--restore", checkpoint, node_count=3, check=False)
        assert result.returncode == 0, result.stderr
        with rostrum.connect(target.path) as restored:
            assert bytes(restored.get("model/weights").data) == b"trained"

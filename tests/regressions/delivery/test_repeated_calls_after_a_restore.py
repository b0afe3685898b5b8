"""A restored or imported stream accepts the calls that its source accepted."""

import pytest

import rostrum
from local_space import open_local_space


@pytest.mark.parametrize("call_name", ["update_stream", "create_stream"])
def test_reopened_undeclared_stream_accepts_settings(start_cluster, disk_directory, call_name):
    archive = disk_directory / "frame.archive"
    cluster = start_cluster(3)
    client = cluster.connect()
    client.put("frame/0", b"first")
    client.close_stream("frame")
    client.reopen_stream("frame")
    cluster.run_cli("export", "frame", archive)
    client.delete_stream("frame")
    cluster.run_cli("import", archive)

    getattr(client, call_name)("frame", max_bytes=1000)
    assert client.get_stream("frame").max_bytes == 1000
    assert client.put("frame/0", b"second").version == 2


def test_creation_repeats_in_a_space_that_tolerates_more_failures(start_cluster, disk_directory):
    cluster = start_cluster(1, tolerated_failures=0)
    cluster.connect().create_stream("frame", tolerated_failures=0)
    cluster.run_cli("checkpoint", disk_directory / "checkpoint")
    with open_local_space(disk_directory / "job") as space:
        space.start("--restore", disk_directory / "checkpoint", node_count=3)
        with rostrum.connect(space.path) as client:
            for _ in range(2):
                client.create_stream("frame", tolerated_failures=0)
                client.create_stream("frame")
                assert client.get_stream("frame").tolerated_failures == 1
                client.update_stream("frame", max_bytes=1000)
            with pytest.raises(rostrum.AlreadyExistsError):
                client.create_stream("frame", tolerated_failures=0, keep_last=1)

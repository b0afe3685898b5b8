"""A restore lowers an undeclared stream's protection only with a warning; an import on request."""

import pytest

import rostrum
from local_space import open_local_space


@pytest.fixture
def space(disk_directory):
    """A discarded space that tolerated 2 racks, and has left "checkpoint" and "archive"."""
    with open_local_space(disk_directory) as space:
        space.start("--tolerated-failures=2", "--racks=5", node_count=5)
        space.run("put", "model/weights", "-", input="trained")
        space.run("checkpoint", disk_directory / "checkpoint")
        space.run("export", "model", disk_directory / "archive")
        space.run("down", "--discard")
        yield space


def count_replicas(space):
    with rostrum.connect(space.path) as client:
        return len(client.stat("model/weights").replicas)


def check_refusal(result):
    assert result.returncode == 2 and "tolerated_failures=2" in result.stderr


def test_restore_keeps_protection(space, disk_directory):
    restore = ["--restore", disk_directory / "checkpoint"]
    assert "had tolerated_failures" not in space.start(*restore, node_count=5).stderr
    assert count_replicas(space) == 3
    space.run("down", "--discard")

    for options in ([], ["--tolerated-failures=1"]):
        assert "had tolerated_failures=2" in space.start(*restore, *options, node_count=3).stderr
        assert count_replicas(space) == 2
        space.run("down", "--discard")


def test_restore_on_too_few_nodes_refuses_a_declared_stream(space, disk_directory):
    space.start("--restore", disk_directory / "checkpoint", node_count=5)
    space.run("stream", "create", "result")
    space.run("checkpoint", disk_directory / "declared")
    space.run("down", "--discard")
    check_refusal(space.start("--restore", disk_directory / "declared", node_count=3, check=False))


def test_restore_keeps_the_rack_as_failure_domain(space, disk_directory):
    restore = ["--restore", disk_directory / "checkpoint", "--racks=3"]
    check_refusal(space.start(*restore, node_count=6, check=False))
    assert "any 2 nodes" in space.start(*restore, "--failure-domain=node", node_count=6).stdout


def test_import_keeps_protection(space, disk_directory):
    space.start(node_count=3)
    check_refusal(space.run("import", disk_directory / "archive", check=False))
    space.run("stream", "create", "model")
    assert "had tolerated_failures=2" in space.run("import", disk_directory / "archive").stderr
    assert count_replicas(space) == 2


def test_undeclared_stream_follows_a_space_with_more_nodes_than_racks(
    start_cluster, disk_directory
):
    cluster = start_cluster(7, tolerated_failures=3, ram="16MB")
    cluster.connect().put("model/weights", b"trained")
    cluster.run_cli("checkpoint", disk_directory / "checkpoint")
    with open_local_space(disk_directory / "job") as space:
        result = space.start("--restore", disk_directory / "checkpoint", "--racks=3", node_count=5)
        assert "had tolerated_failures=3" in result.stderr
        assert count_replicas(space) == 2

"""`export` and `checkpoint` do not save a partly restored or imported stream as a whole one."""

import os

import pytest

import rostrum
from harness import EXECUTABLE, spawn_process
from local_space import open_local_space

PAYLOAD = os.urandom(100_000)
WARNING = 'the import of stream "field" was interrupted'


def damage_payload(path):
    contents = bytearray(path.read_bytes())
    contents[contents.index(PAYLOAD)] ^= 1
    path.write_bytes(contents)


@pytest.fixture
def cluster(start_cluster, disk_directory):
    """An empty space, whose deleted stream has left "checkpoint" and "archive"."""
    cluster = start_cluster(3)
    client = cluster.connect()
    client.create_stream("field", until_consumed=["analysis"])
    client.put("field/0", os.urandom(100_000))
    client.put("field/0", PAYLOAD)
    cluster.run_cli("checkpoint", disk_directory / "checkpoint")
    cluster.run_cli("export", "field", disk_directory / "archive")
    client.delete_stream("field")
    return cluster


def test_export_refuses_an_unfinished_restore(cluster, disk_directory):
    for path in (disk_directory / "checkpoint").rglob("*"):
        if path.is_file() and PAYLOAD in path.read_bytes():
            damage_payload(path)
    export = ["export", "field", disk_directory / "partial"]
    with open_local_space(disk_directory / "job") as space:
        restore = ["--restore", disk_directory / "checkpoint"]
        assert space.start(*restore, node_count=3, check=False).returncode != 0
        result = space.run(*export, check=False)
        assert result.returncode == 7 and "has not finished" in result.stderr
        assert not (disk_directory / "partial").exists()
        space.run(*export, "--skip-lost")


@pytest.fixture
def interrupted_cluster(cluster, disk_directory):
    """Has version 1 of the archive's 2."""
    damaged_path = disk_directory / "damaged"
    damaged_path.write_bytes((disk_directory / "archive").read_bytes())
    damage_payload(damaged_path)
    assert "is incomplete" in cluster.run_cli("import", damaged_path, check=False).stderr
    return cluster


def test_export_refuses_an_interrupted_import(interrupted_cluster, disk_directory):
    cluster, archive = interrupted_cluster, disk_directory / "archive"
    assert cluster.run_cli("export", "field", archive, check=False).returncode == 7
    result = cluster.run_cli("export", "field", disk_directory / "partial", "--skip-lost")
    assert WARNING in result.stderr

    cluster.run_cli("stream", "delete", "field")
    assert WARNING not in cluster.run_cli("import", archive).stderr
    assert WARNING not in cluster.run_cli("export", "field", archive).stderr
    assert cluster.connect().get("field/0").data == PAYLOAD


def test_interrupted_import_does_not_block_checkpoints(interrupted_cluster, disk_directory):
    cluster, checkpoint = interrupted_cluster, disk_directory / "later"
    cluster.connect().put("field/1", b"new")
    assert WARNING in cluster.run_cli("checkpoint", checkpoint).stderr
    with open_local_space(disk_directory / "job") as space:
        assert WARNING in space.start("--restore", checkpoint, node_count=3).stderr
        with rostrum.connect(space.path) as client:
            assert client.get("field/1").data == b"new"
        assert space.run("export", "field", disk_directory / "archive", check=False).returncode == 7


def test_checkpoint_fails_during_an_import(start_cluster, disk_directory):
    source, archive = start_cluster(3), disk_directory / "archive"
    client = source.connect()
    for future in [client.put_async("field/0", os.urandom(100)) for _ in range(2000)]:
        future.result()
    source.run_cli("export", "field", archive)

    # The import waits for a full shard until it is killed.
    target = start_cluster(3, shards=1, shard_memory="128KiB")
    command = [EXECUTABLE, "import", archive, f"--space={target.space}", "--timeout=10m"]
    with spawn_process(command) as process:
        try:
            target.connect().get("field/0", wait=True)
            result = target.run_cli("checkpoint", disk_directory / "checkpoint", check=False)
            assert process.poll() is None
        finally:
            process.kill()
    # An import whose renewals are delayed by 5 s counts as interrupted.
    is_refused = result.returncode == 7 and "is being imported" in result.stderr
    assert is_refused or WARNING in result.stderr, result.stderr

"""A restore or an import keeps a stream's protection and runs, or is refused."""

import pytest

import rostrum
from disk_faults import flip_bit
from local_space import open_local_space


@pytest.fixture
def target(disk_directory):
    with open_local_space(disk_directory / "target") as space:
        yield space


def test_copy_keeps_tolerated_failures(start_cluster, target, tmp_path):
    cluster = start_cluster(5, ram="16MB", shards=1, tolerated_failures=2)
    cluster.connect().create_stream("model", tolerated_failures=2)
    cluster.connect().put("model/weights", b"x")
    cluster.run_cli("checkpoint", tmp_path / "checkpoint")
    cluster.run_cli("export", "model", tmp_path / "archive")
    target.start("--restore", tmp_path / "checkpoint", node_count=5)
    with rostrum.connect(target.path) as client:
        assert client.get_stream("model").tolerated_failures == 2
    target.run("down", "--discard")

    target.start(node_count=3)
    result = target.run("import", tmp_path / "archive", check=False)
    assert result.returncode == 2 and "tolerated_failures=2" in result.stderr
    with rostrum.connect(target.path) as client:
        client.create_stream("model")
    assert "tolerated_failures=2" in target.run("import", tmp_path / "archive").stderr


def test_import_after_a_rollback_is_refused(shared_cluster, stream, tmp_path):
    client = shared_cluster.connect()
    client.put(f"{stream}/0", b"x", step=10, run=client.begin_run(stream, name_count=1).id)
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    client.delete_stream(stream)
    client.retire_after_step(f"{stream}/*", 10)
    result = shared_cluster.run_cli("import", tmp_path / "archive", check=False)
    assert result.returncode == 9 and not list(client.list(f"{stream}/*"))


def test_restore_keeps_the_longest_name_and_deleted_runs(start_cluster, target, tmp_path):
    cluster = start_cluster(3)
    client = cluster.connect()
    client.put("n" * 1024, b"data")
    run = client.begin_run("field", name_count=1)
    client.delete_stream("field")
    cluster.run_cli("checkpoint", tmp_path)
    target.start("--restore", tmp_path, node_count=3)
    with rostrum.connect(target.path) as restored:
        assert restored.get("n" * 1024).data == b"data"
        assert restored.begin_run("field", name_count=1).id > run.id


def test_checkpoint_sets_a_damaged_one_aside(shared_cluster, stream, target, tmp_path):
    shared_cluster.connect().put(stream, b"data")
    shared_cluster.run_cli("checkpoint", tmp_path, "--stream", stream)
    (pack,) = tmp_path.glob("rostrum-pack-*")
    flip_bit(tmp_path / "rostrum-manifest")
    assert "was moved" in shared_cluster.run_cli("checkpoint", tmp_path, "--stream", stream).stderr
    assert any(tmp_path.glob(f"rostrum-damaged-*/{pack.name}"))
    target.start("--restore", tmp_path, node_count=3)
    with rostrum.connect(target.path) as restored:
        assert restored.get(stream).data == b"data"

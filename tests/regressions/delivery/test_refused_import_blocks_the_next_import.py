"""Neither a refused import nor a restore reserves an empty stream."""

import contextlib

from local_space import LocalSpace


def check_import_succeeds(start_cluster, has_refused_attempt):
    cluster = start_cluster(3)
    client, archive = cluster.connect(), cluster.directory / "model.archive"
    client.create_stream("model", keep_last=5)
    client.put("model/weights", b"trained")
    cluster.run_cli("export", "model", archive)
    client.delete_stream("model")
    client.create_stream("model", keep_last=3)
    if has_refused_attempt:
        assert cluster.run_cli("import", archive, check=False).returncode == 9
    client.update_stream("model", keep_last=5)
    cluster.run_cli("import", archive)
    assert client.get("model/weights").data == b"trained"


def test_import_after_refusal(start_cluster):
    check_import_succeeds(start_cluster, has_refused_attempt=True)


def check_import_into_empty_stream(directory, is_restored):
    archive, checkpoint = directory / "model.archive", directory / "checkpoint"
    with contextlib.closing(LocalSpace(directory)) as space:
        space.start(node_count=3)
        space.run("stream", "create", "model")
        space.run("checkpoint", checkpoint)
        space.run("put", "model/weights", "-", input="trained")
        space.run("export", "model", archive)
        space.run("down", "--discard")
        space.start(*(["--restore", checkpoint] if is_restored else []), node_count=3)
        space.run("stream", "create", "model")
        space.run("import", archive)


def test_import_into_restored_empty_stream(disk_directory):
    check_import_into_empty_stream(disk_directory, is_restored=True)

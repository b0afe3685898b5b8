"""An import never succeeds in a stream whose settings retire the archive's versions."""

import pytest

import rostrum

VERSION_COUNT = 10


def check_import_is_whole_or_refused(start_cluster, is_declared):
    cluster = start_cluster(3)
    client = cluster.connect()
    if is_declared:
        client.create_stream("sample")
    for step in range(VERSION_COUNT):
        client.put("sample/0", b"data", step=step)
    cluster.run_cli("export", "sample", path := cluster.directory / "sample.archive")
    client.delete_stream("sample")
    client.create_stream("sample", keep_last=1)
    result = cluster.run_cli("import", path, check=False)
    versions = [info.version for info in client.list_versions("sample/*")]
    assert result.returncode != 0 or len(versions) == VERSION_COUNT, (result.stdout, versions)


@pytest.mark.tmpfs
def test_import_of_an_undeclared_stream_is_whole_or_refused(start_cluster):
    check_import_is_whole_or_refused(start_cluster, is_declared=False)


@pytest.mark.tmpfs
def test_first_condition_after_the_import_retires_nothing(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect()
    for _ in range(VERSION_COUNT):
        client.put("sample/0", b"data")
    cluster.run_cli("export", "sample", path := cluster.directory / "sample.archive")
    client.delete_stream("sample")
    cluster.run_cli("import", path)
    with pytest.raises(rostrum.Error, match="force"):
        client.create_stream("sample", keep_last=1)
    client.create_stream("sample", until_consumed=["training"])
    assert len(list(client.list_versions("sample/*"))) == VERSION_COUNT

"""Reading and changing a stream's settings, and the check of patterns."""

import json

import pytest

import rostrum


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.connect()


def put_versions(client, stream, version_count):
    futures = [
        client.put_async(f"{stream}/{index % 2}", b"x", step=100 * (1 + index // 2))
        for index in range(version_count)
    ]
    for future in futures:
        future.result()


def count_live_versions(cluster, stream):
    return cluster.get_status()["streams"].get(stream, {"live": 0})["live"]


def test_settings_can_be_read(shared_cluster, client, stream):
    with pytest.raises(rostrum.NotFoundError):
        client.get_stream(stream)
    client.put(f"{stream}/0", b"x")
    assert client.get_stream(stream).until_consumed == []
    settings = {"until_consumed": ["a", "b"], "keep_last": 3, "min_age": 1.5, "max_bytes": 1000}
    client.create_stream(stream, **settings)
    expected = settings | {"tolerated_failures": 1, "durability": "memory", "closed": False}
    info = client.get_stream(stream)
    assert {key: getattr(info, key) for key in expected} == expected
    shown = json.loads(shared_cluster.run_cli("stream", "show", stream, "--json").stdout)
    assert shown.items() >= expected.items()
    assert "a, b" in shared_cluster.run_cli("stream", "show", stream).stdout


@pytest.mark.parametrize(
    ("settings", "update", "released_count", "live_count"),
    [
        ({"until_consumed": ["slow"]}, {"until_consumed": ["done"]}, 9, 0),
        ({}, {"keep_last": 1}, 10, 2),
        ({"keep_last": 1, "keep_steps": 1}, {"keep_steps": None}, 10, 2),
        ({"until_consumed": ["done"], "keep_last": 2}, {"keep_last": None}, 4, 0),
        ({"keep_last": 1, "min_age": 3600}, {"min_age": None}, 10, 2),
    ],
)
def test_update_that_releases_versions_needs_force(
    shared_cluster, client, stream, settings, update, released_count, live_count
):
    client.create_stream(stream, **settings)
    put_versions(client, stream, 10)
    client.ack(f"{stream}/0", 1, "slow")
    for index in range(10):
        client.ack(f"{stream}/{index % 2}", 1 + index // 2, "done")
    initial_count = count_live_versions(shared_cluster, stream)
    with pytest.raises(rostrum.InvalidArgumentError, match=f" {released_count} retained versions"):
        client.update_stream(stream, **update)
    assert count_live_versions(shared_cluster, stream) == initial_count
    client.update_stream(stream, force=True, **update)
    assert count_live_versions(shared_cluster, stream) == live_count


def test_refused_update_counts_a_large_backlog(client, stream):
    client.create_stream(stream)
    put_versions(client, stream, 9000)
    with pytest.raises(rostrum.InvalidArgumentError, match=" 9000 retained versions"):
        client.update_stream(stream, until_consumed=["analysis"])
    client.delete_stream(stream)


def test_update_that_releases_nothing_needs_no_force(client, stream):
    client.create_stream(stream)
    client.update_stream(stream, until_consumed=["done", "slow"])
    client.put(stream, b"x")
    client.ack(stream, 1, "done")
    client.update_stream(stream, remove_groups=["done"], add_groups=["new"], keep_last=1)
    assert client.get_stream(stream).until_consumed == ["new", "slow"]
    client.update_stream(stream, until_consumed=None, keep_last=None)
    assert bytes(client.get(stream).data) == b"x"


def test_command_line_changes_groups(shared_cluster, client, stream):
    def update_stream(*options):
        return shared_cluster.run_cli("stream", "update", stream, *options, check=False)

    def list_groups():
        return sorted(shared_cluster.get_status()["streams"][stream]["groups"])

    shared_cluster.run_cli("stream", "create", stream, "--until-consumed", "a, b")
    client.put(stream, b"x")
    assert list_groups() == ["a", "b"]
    assert update_stream("--add-group", "rdf").returncode == 0
    assert 'removes group "a"' in update_stream("--remove-group", "a").stderr
    assert update_stream("--remove-group", "a", "--force").returncode == 0
    assert update_stream("--until-consumed", "b,none", "--force").returncode != 0
    assert list_groups() == ["b", "rdf"]
    assert update_stream("--until-consumed", "None").returncode == 0
    assert list_groups() == []


def test_restarted_stage_repeats_its_creation_after_an_update(
    shared_cluster, client, stream, tmp_path
):
    client.create_stream(stream, until_consumed=["a"])
    client.update_stream(stream, until_consumed=["a", "b"])
    client.create_stream(stream, until_consumed=["a"])
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    client.delete_stream(stream)
    shared_cluster.run_cli("import", tmp_path / "archive")
    client.create_stream(stream, until_consumed=["a"])
    assert client.get_stream(stream).until_consumed == ["a", "b"]
    with pytest.raises(rostrum.AlreadyExistsError):
        client.create_stream(stream, until_consumed=["b"])


def test_closed_stream_is_shown_and_can_reopen(shared_cluster, client, stream):
    client.put(f"{stream}/0", b"first")
    client.close_stream(stream)
    assert shared_cluster.get_status()["streams"][stream]["closed"]
    assert "closed" in shared_cluster.run_cli("status").stdout
    shared_cluster.run_cli("stream", "reopen", stream)
    with client.subscribe(f"{stream}/*") as subscription:
        assert subscription.poll(60).version == 1
        client.put(f"{stream}/0", b"second")
        assert subscription.poll(60).version == 2


def test_misspelt_stream_is_reported(shared_cluster):
    assert shared_cluster.run_cli("stream", "close", "misspelt", check=False).returncode == 3
    assert shared_cluster.run_cli("stream", "reopen", "misspelt", check=False).returncode == 3
    assert "has not been created" in shared_cluster.run_cli("stream", "delete", "misspelt").stderr


@pytest.mark.parametrize("suffix", ["", "/", "/?", "/[01]", "/{0,1}", "/%d", "/.+"])
def test_pattern_that_is_meant_to_match_many_is_refused(client, suffix):
    stream = "snap" + suffix.encode().hex()
    pattern = stream + suffix
    assert client.find_complete_step(pattern, 2) is None
    put_versions(client, stream, 4)
    for call in (
        lambda: client.retire_after_step(pattern, 100),
        lambda: client.find_complete_step(pattern, 2),
        lambda: client.subscribe(pattern),
        lambda: list(client.list(pattern)),
        lambda: client.list_unacknowledged(pattern, "analysis"),
    ):
        with pytest.raises(rostrum.InvalidArgumentError, match=rf'use "{stream}/\*"'):
            call()
    assert client.find_complete_step(f"{stream}/7", 1) is None
    client.put(pattern, b"x", step=5)
    assert client.find_complete_step(pattern, 1) == 5

"""`rostrum export` and `rostrum import`."""

import os

import numpy as np
import pytest

import rostrum


def list_events(client, stream, group):
    """Describe all that `group` would receive from a closed stream."""
    events = []
    with client.subscribe([stream, f"{stream}/*"], group=group) as subscription:
        for event in subscription:
            details = event.object and (
                event.object.step,
                event.object.checksum,
                event.object.attrs,
            )
            events.append((event.name, event.version, event.last_version, event.kind, details))
    return sorted(events)


def test_stream_moves_with_its_versions_and_group_positions(start_cluster, tmp_path):
    source, target = start_cluster(3), start_cluster(4, shards=5)
    client = source.connect()
    client.create_stream("s", until_consumed=["fast", "slow"])
    payloads = [b"", os.urandom(5_000_000), np.eye(200), {"x": np.arange(5), "y": np.ones(0)}, {}]
    for index in range(10):
        client.put("s/a", payloads[index % 5], step=index * 10, attrs={"index": index})
    for group, versions in [("fast", [1, 2, 3, 6, 8]), ("slow", [1, 6])]:
        for version in versions:
            client.ack("s/a", version, group)
    client.retire("s/a", 10)
    for future in [
        client.put_async(name, b"x")
        for name in ["s", "s2", *(f"s/{index}" for index in range(1200))]
    ]:
        future.result()
    client.retire("s/0", 1)
    client.close_stream("s")

    assert "Copied 1207 versions" in source.run_cli("export", "s", tmp_path / "archive").stdout
    target.run_cli("import", tmp_path / "archive")
    for group in (None, "fast", "slow"):
        assert list_events(target.connect(), "s", group) == list_events(client, "s", group)
    assert target.get_status()["streams"] == {"s": source.get_status()["streams"]["s"]}
    assert target.run_cli("import", tmp_path / "archive", check=False).returncode == 9


def test_import_keeps_numbering_sequences_and_rollbacks(shared_cluster, stream, tmp_path):
    client = shared_cluster.connect()
    for sequence, step in enumerate([10, 20, 20]):
        client.put(stream, b"x", step=step, sequence=sequence)
    client.retire(stream, 3)
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    client.delete_stream(stream)
    shared_cluster.run_cli("import", tmp_path / "archive")
    assert client.find_complete_step(stream, 1) == 10
    with pytest.raises(rostrum.RetiredError):
        client.get(stream, step=20)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put(stream, b"x", sequence=2)
    assert client.put(stream, b"x", sequence=3).version == 4


@pytest.mark.parametrize("damage", ["data", "manifest", "truncation"])
def test_damaged_archive_publishes_no_wrong_bytes(shared_cluster, stream, tmp_path, damage):
    client = shared_cluster.connect()
    client.put(stream, bytes(100_000))
    path = tmp_path / "archive"
    shared_cluster.run_cli("export", stream, path)
    client.delete_stream(stream)
    contents = bytearray(path.read_bytes())
    contents[500 if damage == "data" else -5] ^= 1
    path.write_bytes(contents[:-10] if damage == "truncation" else contents)
    assert shared_cluster.run_cli("import", path, check=False).returncode == 13
    assert list(client.list(stream)) == []


def test_lost_versions_fail_an_export_unless_skipped(start_cluster, tmp_path):
    cluster = start_cluster(3, failure_timeout="1s")
    cluster.connect("n0").create_stream("s", tolerated_failures=0)
    cluster.connect("n0").put("s/kept", b"x")
    cluster.get_holders(cluster.connect("n1").put("s/lost", b"x"))[0].kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1)
    assert cluster.run_cli("export", "s", tmp_path / "archive", check=False).returncode == 5
    assert cluster.run_cli("export", "typo", tmp_path / "archive", check=False).returncode == 3
    assert os.listdir(tmp_path) == []
    output = cluster.run_cli("export", "s", tmp_path / "archive", "--skip-lost").stdout
    assert "Copied 1 versions" in output and "Skipped 1 lost" in output

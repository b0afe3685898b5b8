"""`rostrum export` and `rostrum import`."""

import concurrent.futures
import itertools
import json
import os
import threading

import numpy as np
import pytest

import rostrum
from backpressure import put_unless_full
from events import list_events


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


def test_export_beside_running_producers_has_a_complete_step(start_cluster, tmp_path):
    cluster = start_cluster(3, shards=5)
    client = cluster.connect()
    client.create_stream("s", keep_last=2)
    is_exported = threading.Event()

    def put_steps():
        for step in itertools.takewhile(lambda _: not is_exported.is_set(), itertools.count()):
            for put in [client.put_async(f"s/{rank}", b"x", step=step) for rank in range(8)]:
                put.result()

    # These make the export slower than the producers.
    for put in [client.put_async(f"s/0-{index}", b"x") for index in range(3000)]:
        put.result()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        producer = executor.submit(put_steps)
        try:
            client.get("s/0", newer_than=1, wait=True)
            cluster.run_cli("export", "s", tmp_path / "archive", "--threads=1")
        finally:
            is_exported.set()
        producer.result()
    client.delete_stream("s")
    cluster.run_cli("import", tmp_path / "archive")
    assert client.find_complete_step("s/*", 8) is not None


def test_stream_above_its_lowered_quota_imports(shared_cluster, stream, tmp_path):
    client = shared_cluster.connect()
    client.create_stream(stream, max_bytes=10_000)
    for _ in range(5):
        client.put(stream, bytes(1000))
    client.update_stream(stream, max_bytes=2000)
    shared_cluster.run_cli("export", stream, tmp_path / "archive")
    client.delete_stream(stream)
    shared_cluster.run_cli("import", tmp_path / "archive", "--timeout=20s")
    assert client.stat(stream).version == 5
    with pytest.raises(rostrum.BackpressureError):
        put_unless_full(client, stream, bytes(1000))


@pytest.mark.parametrize("does_target_exist", [False, True])
def test_export_writes_through_a_symbolic_link(shared_cluster, stream, tmp_path, does_target_exist):
    shared_cluster.connect().put(stream, b"x")
    link, target = tmp_path / "link", tmp_path / "scratch" / "archive"
    target.parent.mkdir()
    if does_target_exist:
        target.touch()
    link.symlink_to("scratch/archive")
    shared_cluster.run_cli("export", stream, link)
    assert link.is_symlink() and target.read_bytes().startswith(b"RSTX")


def test_lost_versions_are_listed_and_retired(start_cluster, tmp_path):
    def list_versions(*options):
        lines = cluster.run_cli("ls", "--versions", "--json", *options).stdout.splitlines()
        return [(row["name"], row["version"], row["state"]) for row in map(json.loads, lines)]

    cluster = start_cluster(3, failure_timeout="1s")
    client, holder_client = cluster.connect("n0"), cluster.connect("n1")
    for stream in ("s", "t"):
        client.create_stream(stream, tolerated_failures=0)
    client.put("s/a", b"x")
    for put in [holder_client.put_async(name, b"x") for name in ["s/a"] * 1200 + ["t/a"]]:
        put.result()
    cluster.nodes[1].kill()
    cluster.wait_for_status(lambda status: status["versions"]["lost"] == 1201)

    live, lost = [("s/a", 1, "live")], [("s/a", version, "lost") for version in range(2, 1202)]
    assert list_versions("s/*") == live + lost
    assert list_versions("s/a", "--state=lost") == lost
    assert list_versions("--state=live") == live
    result = cluster.run_cli("checkpoint", tmp_path, check=False)
    assert result.returncode == 5 and "--lost" in result.stderr
    assert cluster.run_cli("retire", "s", "--lost", check=False).returncode == 2
    assert "Retired 1200 lost" in cluster.run_cli("retire", "s/*", "--lost").stdout
    assert list_versions() == [*live, ("t/a", 1, "lost")]

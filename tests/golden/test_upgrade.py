"""Spaces and archives of each earlier release open whole, and those of a later one are refused."""

import contextlib
import json
import random
import shutil
import struct
import tarfile
import time
from pathlib import Path

import pytest

import rostrum
from checksums import compute_crc64
from golden_space import (
    COPY_ADDRESS,
    GOLDEN_PATHS,
    NODE_COUNT,
    SAVED_LOGS_PATHS,
    check_contents,
    remove_owner,
)
from harness import run_cli
from restarts import kill_nodes
from versions import wait_for_protection

# Release 0.1 has no runs, event sequences or checkpoints.
for_releases_with_runs = pytest.mark.parametrize(
    "stopped_cluster", GOLDEN_PATHS[1:], ids=lambda path: path.name, indirect=True
)


@pytest.fixture(params=GOLDEN_PATHS, ids=lambda path: path.name)
def stopped_cluster(request, create_cluster):
    cluster = create_cluster(NODE_COUNT, listen=COPY_ADDRESS)
    with tarfile.open(request.param) as archive:
        archive.extractall(cluster.directory, members=map(remove_owner, archive))
    return cluster


def start_nodes(cluster):
    for node in cluster.nodes:
        node.start(wait=False)


def check_run(client, stream):
    with pytest.raises(rostrum.FencedError):
        client.put(f"{stream}/1", b"", step=50, run=1)
    with pytest.raises(rostrum.AlreadyExistsError):
        client.put(f"{stream}/0", b"", step=50, run=2)
    run = client.begin_run(stream, name_count=2)
    assert (run.id, run.step) == (3, 40)
    with pytest.raises(rostrum.RetiredError):
        client.get(f"{stream}/0", version=6)


def check_runs_and_event_sequences(client):
    for suffix in ("in-snapshot", "in-log"):
        check_run(client, f"run-{suffix}")
        with client.subscribe([f"label/{suffix}"]) as subscription:
            sequences = [subscription.poll().sequence for _ in range(4)]
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put(f"reduced/{suffix}", b"", sequence=sequences[2])
        assert client.put(f"reduced/{suffix}", b"", sequence=sequences[3]).version == 4


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_space_resumes_whole_and_takes_new_versions(stopped_cluster):
    cluster = stopped_cluster
    start_nodes(cluster)
    cluster.wait_until_ready()
    client = cluster.connect()
    check_contents(cluster.directory, client)
    wait_for_protection(cluster)
    assert client.stat("derived/in-snapshot").lineage.inputs == [("field/in-snapshot", 3)]
    assert not list(client.list("deleted/*"))
    with pytest.raises(rostrum.Error, match="closed"):
        client.put("label/in-log", b"")
    version = client.stat("derived/in-log").version
    assert client.put("derived/in-log", b"new").version == version + 1

    # The logs and spill directories now have files of both releases.
    cluster.run_cli("down")
    assert all(node.wait_for_exit() == 0 for node in cluster.nodes)
    shutil.rmtree(cluster.nodes[2].data_directory)
    start_nodes(cluster)
    cluster.wait_until_ready()
    client = cluster.connect("n2")
    check_contents(cluster.directory, client)
    assert client.get("derived/in-log").data == b"new"


@pytest.mark.parametrize("path", SAVED_LOGS_PATHS, ids=lambda path: path.name)
def test_a_space_resumes_whole_from_saved_logs(path, create_cluster):
    cluster = create_cluster(NODE_COUNT, listen=COPY_ADDRESS)
    with tarfile.open(path) as archive:
        archive.extractall(cluster.directory, members=map(remove_owner, archive))
    # These bind nodes that listened on loopback to the host that wrote the files.
    shutil.rmtree(cluster.space / "contacts")
    for node in cluster.nodes:
        node.options["spill_dir"] = cluster.directory / "spill"
    start_nodes(cluster)
    cluster.wait_until_ready()
    check_contents(cluster.directory, cluster.connect())
    check_runs_and_event_sequences(cluster.connect())


@pytest.mark.parametrize("seed", range(3))
def test_crashes_during_the_upgrade_lose_nothing(stopped_cluster, seed):
    cluster = stopped_cluster
    generator = random.Random(seed)

    # The logs of 0.1 have another format, so they are continued in new segments.
    appends_to_logs = any(cluster.directory.glob("data/*/*/feature-level-*"))

    def list_files():
        patterns = ["*/*/feature-level-*", "*/*/raft/*/log-*"]
        paths = [path for pattern in patterns for path in cluster.directory.glob(f"data/{pattern}")]
        files = set()
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                files.add((path, appends_to_logs and path.stat().st_mtime_ns))
        return files

    # The first files to be written are the feature level markers, and the next ones log segments.
    old_files = list_files()
    for new_file_count in (1, NODE_COUNT + 1, 2 * NODE_COUNT + 1):
        start_nodes(cluster)
        deadline = time.monotonic() + 60
        while len(list_files() - old_files) < new_file_count:
            assert time.monotonic() < deadline
        time.sleep(generator.uniform(0, 0.01 * seed))
        kill_nodes(cluster)
    start_nodes(cluster)
    cluster.wait_until_ready()
    check_contents(cluster.directory, cluster.connect())


def test_an_archive_imports_whole(stopped_cluster, start_cluster):
    target = start_cluster(3)
    target.run_cli("import", stopped_cluster.directory / "field.archive")
    check_contents(stopped_cluster.directory, target.connect(), prefix="field/")


@pytest.mark.parametrize("is_imported", [False, True], ids=["resume", "import"])
def test_a_rollback_forgets_old_sequences(stopped_cluster, start_cluster, is_imported):
    cluster = start_cluster(3) if is_imported else stopped_cluster
    if is_imported:
        cluster.run_cli("import", stopped_cluster.directory / "field.archive")
    else:
        start_nodes(cluster)
        cluster.wait_until_ready()
    client = cluster.connect()
    client.retire_after_step("field/*", 8)
    for name in ("field/in-snapshot", "field/in-log"):
        for step in (9, 10):  # Step 9 was live, and step 10 had been consumed.
            with pytest.raises(rostrum.AlreadyExistsError):
                client.put(name, b"repeated", step=step - 1, sequence=step - 1)
            client.put(name, b"new", step=step, sequence=step)
            assert client.get(name, step=step).data == b"new"


@for_releases_with_runs
def test_a_space_keeps_its_runs_and_event_sequences(stopped_cluster):
    start_nodes(stopped_cluster)
    stopped_cluster.wait_until_ready()
    check_runs_and_event_sequences(stopped_cluster.connect())


@for_releases_with_runs
def test_an_archive_keeps_its_runs(stopped_cluster, start_cluster):
    target = start_cluster(3)
    target.run_cli("import", stopped_cluster.directory / "run.archive")
    check_run(target.connect(), "run-in-log")


@for_releases_with_runs
def test_a_checkpoint_restores_whole(stopped_cluster, disk_directory):
    space = disk_directory / "space"
    options = [f"--space={space}", f"--data-dir={disk_directory / 'data'}", "--ram=64MB"]
    try:
        run_cli("up", "--nodes=3", *options, "--restore", stopped_cluster.directory / "checkpoint")
        with rostrum.connect(space) as client:
            check_contents(stopped_cluster.directory, client)
            check_runs_and_event_sequences(client)
    finally:
        run_cli("down", "--discard", f"--space={space}")


def test_an_archive_keeps_attributes_that_a_put_now_refuses(start_cluster):
    """Release 0.1 exported these, after `rostrum put NAME /dev/null --attrs TEXT`."""
    texts = {
        "attrs/repeated": '{"a":1,"a":2}',
        "attrs/deep": '{"a":' + "[" * 300 + "]" * 300 + "}",
    }
    cluster = start_cluster(3)
    cluster.run_cli("import", Path(__file__).with_name("0.1-attributes.archive"))
    cluster.run_cli("export", "attrs", cluster.directory / "archive")
    for name, text in texts.items():
        assert cluster.connect().get(name).attrs == json.loads(text)
        assert text.encode() in (cluster.directory / "archive").read_bytes()


def test_a_node_refuses_a_later_feature_level(stopped_cluster):
    node = stopped_cluster.nodes[0]
    (next(node.data_directory.iterdir()) / "feature-level-1000").touch()
    files = read_files(node.data_directory)
    node.start(wait=False)
    assert node.wait_for_exit() > 0
    assert "has feature level 1000" in node.read_log()
    assert read_files(node.data_directory) == files
    assert (stopped_cluster.space / "shutdown-records" / node.name).exists()


@pytest.mark.parametrize("pattern", ["*.object", "*.pack"])
def test_a_node_refuses_a_spill_file_of_a_later_release(stopped_cluster, pattern):
    node = stopped_cluster.nodes[0]
    path = max(node.data_directory.rglob(pattern))
    contents = bytearray(path.read_bytes())
    (body_size,) = struct.unpack_from("<I", contents, 20)
    struct.pack_into("<I", contents, 16, 1000)
    struct.pack_into("<Q", contents, 8, compute_crc64(contents[16 : 24 + body_size]))
    path.write_bytes(contents)
    node.start(wait=False)
    assert node.wait_for_exit() > 0
    assert "format version 1000" in node.read_log()
    assert path.read_bytes() == contents

"""Writes the golden files of the built release, and describes a space for comparison with them.

docs/development.md has the command. Files that a release has written never change.
"""

import hashlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pytest

import rostrum
from harness import TEST_DIRECTORY, Cluster

GOLDEN_PATHS = sorted(Path(__file__).parent.glob("*.tar.xz"))
SAVED_LOGS_PATHS = sorted(Path(__file__).parent.glob("saved_logs/*.tar.xz"))
NODE_COUNT = 3
# All copies of an archive have one token, so none may listen at an endpoint that it has recorded.
COPY_ADDRESS = "127.0.0.2"
GROUPS = ["fast", "slow"]
# A group takes a snapshot after 4 MiB of log entries.
SNAPSHOT_PATTERNS = ["group-0/snapshot", "group-1/snapshot", "group-65535/snapshot"]
OUTPUT_NAMES = ["space", "data", "expected.json", "field.archive", "run.archive", "checkpoint"]
SAVED_LOGS_OUTPUT_NAMES = ["space", "spill", "expected.json"]


def make_bytes(seed, size):
    """The period is prime, so the files compress well but a wrong offset gives other bytes."""
    return np.resize(np.frombuffer(np.random.default_rng(seed).bytes(251), "u1"), size).tobytes()


def reverse_bytes(inputs, _parameters):
    return bytes(inputs[0].data)[::-1]


def describe_data(data):
    if isinstance(data, dict):
        return {key: describe_data(array) for key, array in data.items()}
    array = np.asarray(data)
    return [str(array.dtype), list(array.shape), hashlib.sha256(array.tobytes()).hexdigest()]


def describe_version(client, name, version):
    try:
        result = client.get(name, version=version)
    except rostrum.RetiredError:
        return "retired"
    return [result.step, result.size, result.checksum, result.attrs, describe_data(result.data)]


def describe_names(client, version_counts):
    return {
        name: [describe_version(client, name, index + 1) for index in range(count)]
        for name, count in version_counts.items()
    }


def describe_backlogs(client):
    return {
        group: [
            [name, version]
            for name, versions in client.list_unacknowledged("field/*", group).ranges
            for version in versions
        ]
        for group in GROUPS
    }


def put_objects(client, suffix):
    """Use every kind of payload and log command. Return the number of versions of each name."""
    payloads = [make_bytes(size, size) for size in (0, 1, 5000, 70_000, 200_000, 3_000_001)] + [
        np.arange(6.0).reshape(2, 3).T,
        np.ones(3, dtype=[("id", "<i4"), ("x", "<f8")]),
        {"x": np.arange(5), "empty": np.ones((0, 2))},
    ]
    name = f"field/{suffix}"
    for step, payload in enumerate([*payloads, b"consumed", b"retired", b"rolled back"], 1):
        client.put(name, payload, step=step, sequence=step, attrs={"step": step})
    for group, version in [("fast", 1), ("fast", 2), ("fast", 5), ("fast", 10), ("slow", 10)]:
        client.ack(name, version, group)
    client.retire(name, 11)
    client.retire_after_step(name, 11)
    for step in range(5):
        client.put(f"model/{suffix}", make_bytes(step, 300_000), step=step)
    for index in range(100):
        client.put(f"label/{suffix}", make_bytes(index, 900 + index))
    lineage = rostrum.Lineage("reverse", [(name, 3)], single_replica=True)
    derived_versions = []
    while not derived_versions or derived_versions[-1].protection != "lineage":
        derived_versions.append(client.put(f"derived/{suffix}", payloads[2][::-1], lineage=lineage))
    return {
        name: 12,
        f"model/{suffix}": 5,
        f"label/{suffix}": 100,
        f"derived/{suffix}": len(derived_versions),
    }


def put_runs(client, stream):
    """Leave `stream` in its second run, after a rollback, with an incomplete last step."""
    client.create_stream(stream, until_consumed=["analysis"], keep_steps=2)
    names = [f"{stream}/0", f"{stream}/1"]
    for steps in ([10, 20, 30], [30, 40, 50]):
        run = client.begin_run(stream, name_count=len(names))
        for step in steps:
            for name in names[:1] if step == steps[-1] else names:
                client.put(name, make_bytes(step + run.id, 2000), step=step, run=run.id)
    client.ack(names[0], 4, "analysis")
    return {names[0]: 6, names[1]: 4}


def put_event_outputs(client, suffix):
    """Put one output for each of the first events of a name, with the event's sequence."""
    with client.subscribe([f"label/{suffix}"]) as subscription:
        for _ in range(3):
            event = subscription.poll()
            client.put(f"reduced/{suffix}", event.object.data[:10], sequence=event.sequence)
    return {f"reduced/{suffix}": 3}


def put_streams(client, suffix):
    version_counts = put_objects(client, suffix) | put_runs(client, f"run-{suffix}")
    return version_counts | put_event_outputs(client, suffix)


def write_until_snapshots_exist(cluster, client):
    def count_snapshots():
        return sum(len(list(cluster.directory.rglob(pattern))) for pattern in SNAPSHOT_PATTERNS)

    client.create_stream("deleted", keep_last=1)
    for index in range(400):
        client.put(f"deleted/{index % 16}", b"", attrs={"padding": "x" * 30_000})
    groups = [f"{index:060}" for index in range(60)]
    while count_snapshots() < NODE_COUNT * len(SNAPSHOT_PATTERNS):
        for keep_last in range(1, 50):
            client.update_stream("deleted", until_consumed=groups, keep_last=keep_last)
    client.delete_stream("deleted")


def write_space(cluster):
    client = cluster.connect("n0")
    client.create_stream("field", until_consumed=GROUPS)
    client.create_stream("model", keep_last=2, durability="disk", max_bytes=10**8)
    for node in cluster.nodes:
        node.connect().register_recipe("reverse", reverse_bytes)
    version_counts = put_streams(client, "in-snapshot")
    write_until_snapshots_exist(cluster, client)
    version_counts |= put_streams(client, "in-log")
    client.close_stream("label")
    expected = {
        "names": describe_names(client, version_counts),
        "backlogs": describe_backlogs(client),
    }
    (cluster.directory / "expected.json").write_text(json.dumps(expected))
    cluster.run_cli("export", "field", cluster.directory / "field.archive")
    cluster.run_cli("export", "run-in-log", cluster.directory / "run.archive")
    cluster.run_cli("checkpoint", cluster.directory / "checkpoint")
    cluster.run_cli("down")
    assert all(node.wait_for_exit() == 0 for node in cluster.nodes)


def remove_owner(member):
    member.uname = member.gname = ""
    member.uid = member.gid = -1
    return member


def check_contents(golden_directory, client, prefix=""):
    expected = json.loads((golden_directory / "expected.json").read_text())
    names = {name: value for name, value in expected["names"].items() if name.startswith(prefix)}
    assert describe_names(client, {name: len(value) for name, value in names.items()}) == names
    assert describe_backlogs(client) == expected["backlogs"]
    for name in ("field/in-snapshot", "field/in-log"):
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put(name, b"repeated", sequence=9)


def omit_ballast(member):
    return None if Path(member.name).name.startswith("ballast-") else member


def main(output_path):
    """In the directory saved_logs, the output has a space with --spill-dir and no local files."""
    has_saved_logs = Path(output_path).parent.name == "saved_logs"
    with tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        spill_directory = Path(directory, "spill") if has_saved_logs else None
        cluster = Cluster(directory, NODE_COUNT, shards=2, spill_dir=spill_directory)
        try:
            write_space(cluster.start())
        finally:
            cluster.close()
        with tarfile.open(output_path, "x:xz", preset=9) as archive:
            for name in SAVED_LOGS_OUTPUT_NAMES if has_saved_logs else OUTPUT_NAMES:
                archive.add(Path(directory, name), name, filter=omit_ballast)


if __name__ == "__main__":
    main(sys.argv[1])

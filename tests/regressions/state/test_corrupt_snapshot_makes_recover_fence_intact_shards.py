"""`recover` leaves the intact shards unchanged if only one shard's snapshots are corrupt."""

import itertools

import pytest

from derived_outputs import list_snapshot_inodes
from harness import capture_error
from restarts import start_nodes, stop_space

NAMES = [f"data/{index}" for index in range(40)]

pytestmark = pytest.mark.tmpfs


def flip_snapshot_bit(group_directory):
    contents = bytearray((group_directory / "snapshot").read_bytes())
    contents[len(contents) // 2] ^= 1
    (group_directory / "snapshot").write_bytes(contents)


def check_recovery_of_first_shard(cluster, damage_group):
    client = cluster.connect()
    for name in NAMES:
        client.put(name, b"contents")
    client.create_stream("filler", keep_last=1)
    for index in itertools.count():
        client.put(f"filler/{index % 16}", b"", attrs={"text": "x" * 60_000})
        if index % 50 == 0 and all(list_snapshot_inodes(cluster)):
            break
    stop_space(cluster)
    for node in cluster.nodes:
        damage_group(next(node.data_directory.glob("*/raft/group-0")))
    start_nodes(cluster.nodes)
    options = f"--expect-nodes={len(cluster.nodes)}", "--timeout=8"
    assert cluster.run_cli("init", *options, check=False).returncode != 0

    client = cluster.connect()
    results = client.get_many(NAMES, timeout=8, return_errors=True)
    readable_names = [
        name
        for name, result in zip(NAMES, results, strict=True)
        if not isinstance(result, Exception)
    ]
    assert readable_names
    output = cluster.run_cli("recover", "--accept-loss", "--timeout=60").stdout
    errors = list(filter(None, (capture_error(client.get, name) for name in readable_names)))
    assert not errors, f"{len(errors)} of {len(readable_names)} names: {errors[0]}\n{output}"
    assert output.count("Recovered:") == 1, output
    assert set(readable_names) <= {info.name for info in client.list("data/*")}


def test_corrupt_snapshots_affect_only_their_shard(start_cluster):
    cluster = start_cluster(3, shards=2, failure_timeout="2s")
    check_recovery_of_first_shard(cluster, flip_snapshot_bit)

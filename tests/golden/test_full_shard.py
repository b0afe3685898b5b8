"""An upgrade keeps the versions of a shard that had a run, and that filled its budget.

Run as a program, with a release's `rostrum` package and executable, it writes that release's file.
"""

import json
import os
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

import rostrum
from golden_space import COPY_ADDRESS, NODE_COUNT, omit_ballast, remove_owner
from harness import TEST_DIRECTORY, Cluster
from restarts import start_nodes, stop_space

SETTINGS = {"shards": 1, "shard_memory": "128KiB"}
PATHS = sorted(Path(__file__).with_name("full_shard").glob("*.tar.xz"))


def fill_and_drain_shard(client):
    """Return the contents of the retained versions, from before and after the refused put."""
    for index in range(3):
        client.begin_run(f"field{index}", name_count=1)
    client.create_stream("sample", until_consumed=["training"])
    contents = {}

    def put_sample():
        data = os.urandom(8)
        contents[client.put("sample/0", data, timeout=2).version] = data.hex()

    with pytest.raises(rostrum.BackpressureError):
        while True:
            put_sample()
    for version in list(contents)[:-50]:
        client.ack("sample/0", version, "training")
        del contents[version]
    for _ in range(20):
        put_sample()
    return contents


def write_golden_file(output_path):
    with tempfile.TemporaryDirectory(dir=TEST_DIRECTORY) as directory:
        cluster = Cluster(directory, NODE_COUNT, **SETTINGS)
        try:
            contents = fill_and_drain_shard(cluster.start().connect("n0"))
            stop_space(cluster)
        finally:
            cluster.close()
        Path(directory, "expected.json").write_text(json.dumps(contents))
        with tarfile.open(output_path, "x:xz", preset=9) as archive:
            for name in ("space", "data", "expected.json"):
                archive.add(Path(directory, name), name, filter=omit_ballast)


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.name)
def test_versions_keep_their_numbers_and_contents(path, create_cluster):
    cluster = create_cluster(NODE_COUNT, listen=COPY_ADDRESS)
    with tarfile.open(path) as archive:
        archive.extractall(cluster.directory, members=map(remove_owner, archive))
    expected = json.loads((cluster.directory / "expected.json").read_text())
    # The second start replays the same entries, now followed by those of this release.
    for _ in range(2):
        start_nodes(cluster.nodes)
        cluster.wait_until_ready()
        client = cluster.connect()
        assert expected == {
            version: bytes(client.get("sample/0", version=int(version)).data).hex()
            for version in expected
        }
        stop_space(cluster)


if __name__ == "__main__":
    write_golden_file(sys.argv[1])

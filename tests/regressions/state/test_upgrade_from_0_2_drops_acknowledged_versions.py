"""An upgrade from release 0.2 drops acknowledged versions, and renumbers the later ones.

Trigger: no fault. Under 0.2, a stream has had a run, a rollback or an event sequence, and a
directory shard has reached `shard_memory` since its last snapshot. Then `down`, and `up` with 0.4.

Cause: `EstimateMemory` in src/directory/runs/state/run_table.cc charges `kStreamRunsBytes` = 984,
which is release 0.3's `sizeof(StreamRuns)`, whatever the entry's `ShardRules`. Release 0.2 charged
its own, smaller `sizeof`. The replay of its log therefore reaches the budget earlier, and
`ShardState::CheckAdmission` refuses commits that 0.2 had acknowledged.

ROSTRUM_RELEASE_0_2 names a virtual environment with release 0.2.
"""

import json
import os
from pathlib import Path

import pytest

import rostrum
from harness import run_program
from local_space import LocalSpace

# Fills the shard. With "drain", the consumer then catches up, and the producer continues.
WORKLOAD = """
import json, os, sys
import rostrum

space, run_count, continuation = sys.argv[1], int(sys.argv[2]), sys.argv[3]
client = rostrum.connect(space)
for index in range(run_count):
    client.begin_run(f"field{index}", name_count=1)
client.create_stream("sample", until_consumed=["training"])
payloads = {}

def put_sample():
    data = os.urandom(8)
    payloads[client.put("sample/0", data, timeout=2).version] = data.hex()

try:
    while True:
        put_sample()
except rostrum.BackpressureError:
    pass
if continuation == "drain":
    for version in list(payloads)[:-50]:
        client.ack("sample/0", version, "training")
        del payloads[version]
    for _ in range(20):
        put_sample()
print(json.dumps(payloads))
"""


def read_payload(client, version):
    try:
        return bytes(client.get("sample/0", version=version).data).hex()
    except rostrum.Error as error:
        return type(error).__name__


def list_changed_versions(directory, run_count, continuation):
    """Return the acknowledged, unconsumed versions that read differently after the upgrade."""
    if "ROSTRUM_RELEASE_0_2" not in os.environ:
        pytest.skip("needs ROSTRUM_RELEASE_0_2")
    programs = Path(os.environ["ROSTRUM_RELEASE_0_2"]) / "bin"
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    with LocalSpace(directory) as space:

        def run_old_program(name, *arguments):
            return run_program(programs / name, *arguments, env=environment).stdout

        options = ["--nodes=3", "--ram=16MB", "--disk=256MB", "--shards=1", "--shard-memory=128KiB"]
        options += ["--data-dir", space.data_directory, "--space", space.path]
        run_old_program("rostrum", "up", *options)
        output = run_old_program("python", "-c", WORKLOAD, space.path, run_count, continuation)
        run_old_program("rostrum", "down", "--space", space.path)
        space.run("up")
        client = space.connect()
        return [
            f"version {version}: expected {expected}, read {actual}"
            for version, expected in json.loads(output).items()
            if (actual := read_payload(client, int(version))) != expected
        ]


@pytest.mark.xfail(strict=False)
def test_full_shard_keeps_every_acknowledged_version(disk_directory):
    assert list_changed_versions(disk_directory, run_count=3, continuation="none") == []


@pytest.mark.xfail(strict=False)
def test_shard_that_has_drained_keeps_the_bytes_of_each_version(disk_directory):
    assert list_changed_versions(disk_directory, run_count=3, continuation="drain") == []

"""A checkpoint keeps its cut while the shard's leader changes and its versions retire."""

import contextlib
import os

import rostrum
from harness import EXECUTABLE, spawn_process, wait_until
from local_space import LocalSpace


def test_checkpoint_needs_no_second_cut(start_cluster, fault_library):
    cluster = start_cluster(3, shards=1)
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    follower = next(node for node in cluster.nodes if node is not leader)
    client = follower.connect()
    client.create_stream("model", keep_last=1)
    names = [f"model/{index}" for index in range(20)]

    def put_versions():
        for name in names:
            client.put(name, os.urandom(100_000))

    put_versions()
    checkpoint, fault_file = cluster.directory / "checkpoint", cluster.directory / "fault"
    fault_file.write_text("hang")
    variables = {
        "LD_PRELOAD": str(fault_library),
        "SPILL_FAULT_FILE": str(fault_file),
        "SPILL_FAULT_PATH": "rostrum-pack-",
    }
    options = [f"--space={cluster.space}", f"--node={follower.name}", "--threads=1"]
    with spawn_process(
        [EXECUTABLE, "checkpoint", checkpoint, *options], env=os.environ | variables
    ) as process:
        try:
            wait_until(lambda: any(checkpoint.glob("rostrum-pack-*")))
            put_versions()
            leader.kill()
            put_versions()
            fault_file.unlink()
            assert process.wait(60) == 0
        finally:
            process.kill()

    with contextlib.closing(LocalSpace(cluster.directory / "restored")) as space:
        space.start("--restore", checkpoint, node_count=3)
        with rostrum.connect(space.path) as reader:
            assert {reader.get(name).version for name in names} == {1}

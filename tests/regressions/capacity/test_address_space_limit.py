"""Nodes spill and flush under a `ulimit -v` that they accept at their start."""

import concurrent.futures
import contextlib

import pytest

import rostrum
from harness import PRESET
from payloads import MIB, check_payload, put_payload
from restarts import resume_space

CLIENT_COUNT = 9


@pytest.mark.skipif(PRESET != "release", reason="a sanitizer multiplies memory")
def test_nodes_keep_running_under_an_address_space_limit(create_cluster):
    address_space_limit = 400 * MIB
    cluster = create_cluster(3, ram="64MiB", disk="512MiB")
    for node in cluster.nodes:
        node.command_prefix = ["prlimit", "--core=0", f"--as={address_space_limit}"]
    cluster.start()
    infos = []

    def put_versions(index):
        with contextlib.suppress(rostrum.Error):
            client = cluster.connect(f"n{index % 3}", timeout=10)
            for step in range(8):
                infos.append(put_payload(client, f"snapshot/{index}", step, 3 * MIB, timeout=10))

    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(put_versions, range(CLIENT_COUNT)))
    for node in cluster.nodes:
        node.process.terminate()
    assert [node.wait_for_exit() for node in cluster.nodes] == [0, 0, 0]

    resume_space(cluster)
    client = cluster.connect()
    for info in infos:
        check_payload(client, info)

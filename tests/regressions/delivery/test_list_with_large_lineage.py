"""A listing returns versions whose lineage exceeds one frame."""

import concurrent.futures

import pytest

import rostrum

pytestmark = pytest.mark.tmpfs

NAME_COUNT = 300


def test_list_returns_versions_with_1024_inputs(start_cluster):
    client = start_cluster(3, failure_timeout="20s").connect()
    inputs = [(f"snapshot/{'d' * 250}/{rank}", 1) for rank in range(1024)]
    lineage = rostrum.Lineage("reduce", inputs)
    names = sorted(f"output/{index}" for index in range(NAME_COUNT))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: client.put(name, b"result", lineage=lineage), names))
    assert [info.name for info in client.list("output/*")] == names

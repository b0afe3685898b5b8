"""Lineage with calls that a history cannot describe. The other scenarios are in tests/faults."""

import os
import threading
import time

import numpy as np
import pytest

import rostrum
from harness import capture_error
from recipes import repeat_bytes


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(7, failure_timeout="2s")


def put_dependent_output(cluster, function, input_data, worker_nodes=("n1", "n2")):
    """Return a version of "output" that derives from "input/0" and has one replica, on n6."""
    for node in worker_nodes:
        cluster.connect(node).register_recipe("expand", function)
    client, producer = cluster.connect("n0"), cluster.connect("n6")
    client.put("input/0", input_data)
    client.create_stream("output", keep_last=1)
    data = function([client.get("input/0")], {})

    def put_output():
        info = producer.put(
            "output", data, lineage=rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)
        )
        return info if info.protection == "lineage" else None

    info = cluster.wait_until(put_output, description="a put to rely on lineage")
    assert cluster.get_holders(info) == [cluster.nodes[6]]
    return info


def test_output_regenerates_in_a_stream_at_its_quota(cluster):
    info = put_dependent_output(cluster, repeat_bytes, os.urandom(200_000))
    client = cluster.connect("n0")
    client.update_stream("output", max_bytes=info.size)
    cluster.nodes[6].kill()
    assert client.get(info.name, info.version).checksum == info.checksum


def test_deleted_input_still_regenerates_its_output(cluster):
    info = put_dependent_output(cluster, repeat_bytes, os.urandom(200_000))
    client = cluster.connect("n0")
    cluster.nodes[6].freeze()
    client.delete_stream("input")
    fetched = client.get(info.name, info.version)
    assert (fetched.version, fetched.checksum) == (info.version, info.checksum)


def test_timeout_of_a_get_names_the_holder_and_the_recipe(cluster):
    is_failing = threading.Event()

    def repeat_unless_failing(inputs, parameters):
        assert not is_failing.is_set()
        return repeat_bytes(inputs, parameters)

    put_dependent_output(cluster, repeat_unless_failing, os.urandom(200_000))
    client = cluster.connect("n0")
    cluster.nodes[6].freeze()
    is_failing.set()
    cause = 'holder "n6" is dead, it awaits a worker of recipe "expand"'
    cluster.wait_until(lambda: cause in str(capture_error(client.get, "output", timeout=1)))


def test_blocked_sample_leaves_a_worker_for_regeneration(cluster):
    is_unblocked = threading.Event()
    is_unblocked.set()
    blocked_threads = set()

    def repeat_when_unblocked(inputs, parameters):
        if not is_unblocked.is_set():
            blocked_threads.add(threading.get_ident())
        is_unblocked.wait()
        return repeat_bytes(inputs, parameters)

    input_data = os.urandom(200_000)
    put_dependent_output(cluster, repeat_when_unblocked, input_data)
    producer = cluster.connect("n6")

    def offer_sample():
        producer.put(
            "output",
            input_data * 3,
            lineage=rostrum.Lineage("expand", [("input/0", 1)], single_replica=True),
        )
        return blocked_threads

    is_unblocked.clear()
    try:
        cluster.wait_until(offer_sample, description="a sample to start")
        time.sleep(4)  # The sample is overdue after about one failure_timeout.
        offer_sample()
        time.sleep(1)
        assert len(blocked_threads) == 1
    finally:
        is_unblocked.set()


def test_sample_yields_to_the_regeneration_of_its_input(cluster):
    is_frozen = threading.Event()

    def repeat_until_frozen(inputs, parameters):
        if is_frozen.is_set():
            raise RuntimeError("this worker no longer runs the recipe")
        return repeat_bytes(inputs, parameters)

    # The samples of this client's puts go to the other worker, which alone can regenerate.
    client = cluster.connect("n2")
    client.register_recipe("expand", repeat_until_frozen)
    input_data = os.urandom(200_000)
    info = put_dependent_output(cluster, repeat_bytes, input_data, worker_nodes=["n1"])
    client.create_stream("derived", keep_last=1)
    lineage = rostrum.Lineage("expand", [(info.name, info.version)], single_replica=True)

    def offer_sample_until_regenerated():
        client.put("derived", input_data * 9, lineage=lineage)
        return len(cluster.get_holders(client.stat(info.name, info.version))) == 2

    is_frozen.set()
    cluster.nodes[6].freeze()
    # The sample's read of its input has a timeout of 60 s.
    cluster.wait_until(offer_sample_until_regenerated, timeout=40, description="the regeneration")
    assert client.get(info.name, info.version).checksum == info.checksum


def test_arrays_regenerate(cluster):
    def tile_arrays(inputs, _parameters):
        return {"tiled": np.tile(inputs[0].data, (300, 300)).T}

    put_dependent_output(cluster, tile_arrays, np.arange(6.0).reshape(2, 3))
    client = cluster.connect("n0")
    expected = tile_arrays([client.get("input/0")], {})
    cluster.nodes[6].kill()
    np.testing.assert_array_equal(client.get("output").data["tiled"], expected["tiled"])


@pytest.mark.parametrize("inputs", [[("input/0", 0)], [("in*put", 1)], ["input/0"]])
def test_invalid_input_reference_is_rejected(shared_cluster, inputs):
    client = shared_cluster.connect()
    with pytest.raises(rostrum.InvalidArgumentError):
        client.put("output/0", b"x", lineage=rostrum.Lineage("expand", inputs, single_replica=True))

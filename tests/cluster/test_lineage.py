"""Lineage in the role of replicas: verification, pins, regeneration and the fallbacks."""

import concurrent.futures
import hashlib
import itertools
import os
import signal
import sys
import threading

import numpy as np
import pytest

import rostrum
from harness import EXECUTABLE, spawn_process

OUTPUT_SIZE = 500_000


def expand_bytes(chunks, size=OUTPUT_SIZE):
    return hashlib.shake_128(b"|".join(map(bytes, chunks))).digest(size)


def expand_inputs(inputs, parameters):
    return expand_bytes([item.data for item in inputs], parameters["size"])


class Space:
    """Inputs are put through n0, and outputs through n6, which holds their only replica."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.client = cluster.connect("n0")
        self.holder = cluster.nodes[6]
        self.producer = self.holder.connect()
        self._counter = itertools.count()

    def start_workers(self, function=expand_inputs, nodes=("n1", "n2")):
        workers = [self.cluster.connect(node) for node in nodes]
        for worker in workers:
            worker.register_recipe("expand", function)
        return workers

    def get_recipe_status(self):
        return self.cluster.get_status("n0")["recipes"].get("expand", {})

    def wait_for_trust(self, trust):
        """Put samples until the recipe has `trust`."""

        def put_sample():
            self.client.retire("sample", self.put_output("sample", [self.put_input()]).version)
            return self.get_recipe_status().get("trust") == trust

        self.cluster.wait_until(put_sample, description=f"the recipe to be {trust}")

    def put_input(self, size=100):
        info = self.client.put(f"input/{next(self._counter)}", os.urandom(size))
        return info.name, info.version

    def put_output(self, name, inputs):
        data = expand_bytes(self.client.get(*reference).data for reference in inputs)
        lineage = rostrum.Lineage("expand", inputs, {"size": OUTPUT_SIZE})
        return self.producer.put(name, data, lineage=lineage)

    def put_dependent_output(self, name, inputs):
        info = self.put_output(name, inputs)
        assert (info.protection, self.cluster.get_holders(info)) == ("lineage", [self.holder])
        return info

    def wait_for_replicas(self, info):
        def has_replicas():
            current = self.client.stat(info.name, info.version)
            return current.protection == "replicas" and len(current.replicas) == 2

        self.cluster.wait_until(has_replicas, description=f"{info.name} to take replicas")

    def check_readable(self, info):
        fetched = self.client.get(info.name, info.version)
        assert (fetched.version, fetched.checksum) == (info.version, info.checksum)


@pytest.fixture
def space(start_cluster):
    return Space(start_cluster(7, failure_timeout="2s"))


def test_many_readers_and_a_subscriber_cause_one_regeneration(space):
    executions = []

    def record_execution(inputs, parameters):
        executions.append(inputs[0].name)
        return expand_inputs(inputs, parameters)

    space.start_workers(record_execution)
    space.wait_for_trust("verified")
    source = space.put_input()
    space.client.put("output/0", b"before")
    info = space.put_dependent_output("output/0", [source])
    space.client.put("output/0", b"after")
    lineage = rostrum.Lineage("expand", [source], {"size": OUTPUT_SIZE})
    assert space.client.stat("output/0", 2).lineage == lineage
    assert "expand" in space.cluster.run_cli("stat", "output/0", "--version=2").stdout

    space.holder.freeze()
    with (
        space.client.subscribe(["output/*"]) as subscription,
        concurrent.futures.ThreadPoolExecutor(100) as executor,
    ):
        readers = [executor.submit(space.check_readable, info) for _ in range(100)]
        space.holder.wait_for_state("suspect")
        sample_count = executions.count(source[0])
        events = [subscription.poll(60) for _ in range(3)]
        for reader in readers:
            reader.result()
    assert [event.version for event in events] == [1, 2, 3]
    assert events[1].object.checksum == info.checksum
    assert executions.count(source[0]) == sample_count + 1


def test_chain_regenerates_without_a_reader_and_its_depth_is_bounded(space):
    space.start_workers()
    space.wait_for_trust("verified")
    chain = []
    for depth in range(3):
        inputs = [space.put_input() for _ in range(6)] + [(info.name, 1) for info in chain[-1:]]
        chain.append(space.put_dependent_output(f"chain/{depth}", inputs))
    assert space.put_output("chain/3", [("chain/2", 1)]).protection == "replicas"
    space.holder.kill()
    for info in reversed(chain):
        space.wait_for_replicas(info)
        space.check_readable(info)
    assert space.get_recipe_status()["regenerations"] == 3


@pytest.mark.parametrize("fault", ["raises", "hangs"])
def test_failed_worker_is_replaced(space, fault):
    armed = threading.Semaphore(0)
    finished = threading.Event()

    def fail_once(inputs, parameters):
        if armed.acquire(blocking=False):
            if fault == "hangs":
                finished.wait()
            raise RuntimeError("injected failure")
        return expand_inputs(inputs, parameters)

    space.start_workers(fail_once)
    space.wait_for_trust("verified")
    info = space.put_dependent_output("output/0", [space.put_input()])
    space.holder.freeze()
    space.holder.wait_for_state("suspect")
    armed.release()
    try:
        space.check_readable(info)
        assert not armed.acquire(blocking=False)
    finally:
        finished.set()


def test_nondeterministic_recipe_never_replaces_replicas(space):
    space.start_workers(lambda _inputs, parameters: os.urandom(parameters["size"]))
    assert len(space.put_output("output/0", [space.put_input()]).replicas) == 2
    space.wait_for_trust("mismatched")
    assert len(space.put_output("output/0", [space.put_input()]).replicas) == 2


def test_mismatch_of_a_sample_converts_earlier_outputs(space):
    suffix = bytearray()
    space.start_workers(lambda *arguments: expand_inputs(*arguments) + suffix)
    space.wait_for_trust("verified")
    info = space.put_dependent_output("output/0", [space.put_input()])
    suffix.extend(b"changed")
    space.wait_for_trust("mismatched")
    space.wait_for_replicas(info)


def test_unsuitable_workers_inputs_and_streams_cause_replicas(space):
    space.start_workers(nodes=["n1", "n1"])
    space.wait_for_trust("verified")
    assert space.put_output("output/0", [space.put_input()]).protection == "replicas"
    space.start_workers(nodes=["n2"])
    space.put_dependent_output("output/0", [space.put_input()])

    space.client.create_stream("scratch", tolerated_failures=0)
    space.client.put("scratch/0", b"unprotected")
    assert len(space.put_output("output/1", [("scratch/0", 1)]).replicas) == 2
    space.client.create_stream("archive", durability="disk")
    assert len(space.put_output("archive/0", [space.put_input()]).replicas) == 2
    lineage = rostrum.Lineage("expand", [("unpublished", 1)], {"size": 1})
    assert len(space.producer.put("output/2", b"x", lineage=lineage).replicas) == 2
    for inputs in ([("input/0", 0)], [("in*put", 1)], ["input/0"]):
        with pytest.raises(rostrum.InvalidArgumentError):
            space.producer.put("output/3", b"x", lineage=rostrum.Lineage("expand", inputs))


def test_closing_a_worker_waits_for_replicas(space):
    workers = space.start_workers()
    space.wait_for_trust("verified")
    info = space.put_dependent_output("output/0", [space.put_input()])
    for worker in workers:
        worker.close()
    space.holder.kill()
    space.check_readable(info)


def test_retired_input_is_freed_after_its_output_takes_replicas(space):
    input_size = 8_000_000
    space.start_workers()
    space.wait_for_trust("verified")
    source = space.client.put("input/large", os.urandom(input_size))
    info = space.put_dependent_output("output/0", [(source.name, 1)])
    space.client.retire(source.name, 1)
    with pytest.raises(rostrum.RetiredError):
        space.client.get(source.name)
    space.wait_for_replicas(info)
    space.cluster.wait_until(
        lambda: all(
            node.get_status()["ram_used_bytes"] < input_size
            for node in space.cluster.get_holders(source)
        )
    )


def test_deleted_input_still_regenerates_its_output(space):
    space.start_workers()
    space.wait_for_trust("verified")
    info = space.put_dependent_output("output/0", [space.put_input(200_000)])
    space.holder.freeze()
    space.client.delete_stream("input")
    space.check_readable(info)


def test_differing_regeneration_is_reported_as_lost(space):
    suffix = bytearray()
    space.start_workers(lambda *arguments: expand_inputs(*arguments) + suffix)
    space.wait_for_trust("verified")
    info = space.put_dependent_output("output/0", [space.put_input()])
    space.holder.kill()
    suffix.extend(b"changed")
    with pytest.raises(rostrum.LostError, match="checksum"):
        space.check_readable(info)


def test_lost_input_is_the_reason_for_a_lost_output(space):
    space.start_workers(nodes=["n1", "n2", "n3"])
    space.wait_for_trust("verified")
    source = space.producer.put("input/local", b"input")
    info = space.put_dependent_output("output/0", [(source.name, 1)])
    for node in space.cluster.get_holders(source):
        node.kill()
    with pytest.raises(rostrum.LostError, match="input/local"):
        space.check_readable(info)
    assert space.get_recipe_status()["dependent_versions"] == 0


def test_arrays_regenerate(space):
    def tile_arrays(inputs, _parameters):
        return {"tiled": np.tile(inputs[0].data, (300, 300)).T}

    space.start_workers(tile_arrays)
    space.client.put("input/0", np.arange(6.0).reshape(2, 3))
    data = tile_arrays([space.client.get("input/0")], {})
    lineage = rostrum.Lineage("expand", [("input/0", 1)])
    space.client.create_stream("output", keep_last=1)
    space.cluster.wait_until(
        lambda: space.producer.put("output", data, lineage=lineage).protection == "lineage"
    )
    space.holder.kill()
    np.testing.assert_array_equal(space.client.get("output").data["tiled"], data["tiled"])


WORKER_PROGRAM = """
import hashlib, json, os, pathlib, signal, sys
marker, parameters, output, *inputs = map(pathlib.Path, sys.argv[1:])
if marker.exists():
    marker.unlink()
    os.kill(os.getppid(), signal.SIGKILL)
seed = b"|".join(path.read_bytes() for path in inputs)
output.write_bytes(hashlib.shake_128(seed).digest(json.loads(parameters.read_text())["size"]))
"""


def test_command_workers_survive_the_death_of_one(space, tmp_path):
    marker = tmp_path / "kill the worker"
    command = [EXECUTABLE, "worker", f"--space={space.cluster.space}", "--recipe=expand"]
    workers = [
        spawn_process(
            [*command, f"--node={node}", "--", sys.executable, "-c", WORKER_PROGRAM, marker],
            env=os.environ | {"TMPDIR": str(tmp_path)},
        )
        for node in ("n1", "n2")
    ]
    try:
        space.wait_for_trust("verified")
        space.client.put("input/$(x)", b"input")
        (tmp_path / "output").write_bytes(expand_bytes([b"input"]))
        options = ["--node=n6", "--recipe=expand", "--input", "input/$(x)", "1"]
        parameters = f'--parameters={{"size": {OUTPUT_SIZE}, "note": "; exit 1"}}'
        space.cluster.run_cli("put", "output/0", tmp_path / "output", *options, parameters)
        info = space.client.stat("output/0")
        assert info.protection == "lineage"
        space.holder.freeze()
        space.holder.wait_for_state("suspect")
        marker.touch()
        space.check_readable(info)
        for worker in workers:
            worker.terminate()
        assert sorted(worker.wait(60) for worker in workers) == [-signal.SIGKILL, 0]
    finally:
        for worker in workers:
            worker.kill()
            worker.wait()

"""Clients are killed or paused in the middle of a call, and puts find too few failure domains."""

import contextlib
import itertools
import json
import os
import signal
import sys
import time

import pytest

import large_object_client
from arena_search import has_bytes
from harness import make_environment, spawn_process, wait_until
from payloads import sum_node_field
from recording_client import LARGE_NAME, check_result, generate_payload


class ClientProcess:
    def __init__(self, run, node, mode, step):
        self._path = run.directory / f"{mode}-{step}.jsonl"
        self._path.touch()
        arguments = large_object_client.__file__, run.cluster.space, node.name, run.directory
        environment = make_environment(run.cluster.space)
        self.process = spawn_process([sys.executable, *arguments, mode, step], env=environment)

    def read_records(self):
        return [json.loads(line) for line in self._path.read_bytes().split(b"\n")[:-1]]

    def count_verified_objects(self):
        return sum(record["operation"] == "verify" for record in self.read_records())

    def is_in_call(self):
        return any("result" not in record for record in self.read_records()[-1:])

    def freeze_when(self, condition):
        """Run the process in short slices, and leave it frozen after the one that satisfies it."""
        while True:
            self.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if condition():
                return
            self.resume()
            time.sleep(0.002)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def close(self):
        self.process.kill()
        assert self.process.wait() in (0, -signal.SIGKILL)


@contextlib.contextmanager
def freeze_writer_halfway(run, node):
    """Yield the frozen process, and the latest version before its put."""
    for step in range(100, 200):
        previous_version = run.client.stat(LARGE_NAME)["version"]
        payload = generate_payload(LARGE_NAME, step)
        with contextlib.closing(ClientProcess(run, node, "put", step)) as writer:
            writer.freeze_when(lambda: writer.read_records() and has_bytes(node, payload[:64]))  # noqa: B023
            if not has_bytes(node, payload[-64:]):
                yield writer, previous_version
                return
            writer.resume()  # The last slice was long enough for the whole copy.
            writer.process.wait()
    raise AssertionError("no put was frozen halfway")


def test_version_outlives_its_producer_and_the_producers_node(start_cluster, start_run):
    run = start_run(start_cluster(4))
    node = run.cluster.get_node("n1")
    with contextlib.closing(ClientProcess(run, node, "put", step=1)) as producer:
        producer.freeze_when(lambda: len(producer.read_records()) == 2)
    run.inject_fault("wipe", [node])
    record = run.connect(run.cluster.get_node("n2")).get(LARGE_NAME)
    assert record["checksum"] == producer.read_records()[-1]["checksum"]
    run.recover_space()
    run.finish_and_check()


def test_put_is_refused_when_only_one_failure_domain_has_capacity(create_cluster, start_run):
    cluster = create_cluster(4, rack_count=3, ram="16MB", disk="4MB")
    for name in ("n0", "n3"):  # Rack r0.
        cluster.get_node(name).options |= {"ram": "128MB", "disk": "256MB"}
    run = start_run(cluster.start())
    client = run.connect(cluster.get_node("n0"), timeout=2)
    check_result(client.put(LARGE_NAME, step=1), "backpressure")
    check_result(client.get(LARGE_NAME), "not_found")
    run.finish_and_check()


def test_killed_writer_leaves_no_version_and_no_allocation(start_cluster, start_run):
    run = start_run(start_cluster(3, ram="128MB"))
    run.client.create_stream("large", keep_last=1)
    run.client.put(LARGE_NAME, step=1)
    with freeze_writer_halfway(run, run.cluster.get_node("n0")) as (writer, previous_version):
        writer.close()
    assert run.client.get(LARGE_NAME)["version"] == previous_version
    assert run.client.put(LARGE_NAME, step=2)["version"] == previous_version + 1
    run.client.retire(LARGE_NAME, previous_version + 1)
    run.cluster.wait_for_status(lambda status: sum_node_field(status, "ram_used_bytes") == 0)
    run.finish_and_check()


def test_reader_on_the_node_of_a_paused_writer_gets_the_previous_version(start_cluster, start_run):
    run = start_run(start_cluster(3, ram="128MB"))
    run.client.create_stream("large", keep_last=1)
    run.client.put(LARGE_NAME, step=1)
    with freeze_writer_halfway(run, run.cluster.get_node("n0")) as (writer, previous_version):
        for copy in (True, False):
            assert run.client.get(LARGE_NAME, copy=copy)["version"] == previous_version
        check_result(run.client.get(LARGE_NAME, version=previous_version + 1), "not_found")
        writer.resume()
        writer.process.wait()
    assert run.client.get(LARGE_NAME)["version"] == previous_version + 1
    run.finish_and_check()


@pytest.mark.parametrize("mode", large_object_client.READ_MODES)
def test_frozen_reader_gets_no_bytes_from_reused_memory(start_cluster, start_run, mode):
    run = start_run(start_cluster(3, ram="64MB"))
    run.client.create_stream("large", keep_last=1)
    steps = itertools.count(1)
    run.client.put(LARGE_NAME, next(steps))

    def freeze_reader_and_reuse_memory(reader):
        wait_until(reader.count_verified_objects)
        reader.freeze_when(reader.is_in_call)
        verified_count = reader.count_verified_objects()
        for step in itertools.islice(steps, 3):  # An arena holds two versions.
            check_result(run.client.put(LARGE_NAME, step))
        reader.resume()
        wait_until(lambda: reader.count_verified_objects() > verified_count)

    for index, node in enumerate(run.cluster.nodes):
        with contextlib.closing(ClientProcess(run, node, mode, index)) as reader:
            freeze_reader_and_reuse_memory(reader)
    run.finish_and_check()

"""Lineage under load: verification, pins, regeneration and the fallbacks to replicas."""

import concurrent.futures
import functools
import json
import os
import signal
import sys
import threading

import pytest

import recipe_program
from harness import EXECUTABLE, make_environment, spawn_process
from lineage_space import RECIPE, CommittedPut, LineageSpace, expand_inputs
from recording_client import LARGE_NAME, check_result, describe_version, generate_payload


@pytest.fixture
def space(start_cluster, start_run):
    return LineageSpace(start_run(start_cluster(7, ram="128MB", disk="1GB"), call_rate=10))


@pytest.fixture
def crash_marker(tmp_path):
    return tmp_path / "kill the worker"


@pytest.fixture
def command_workers(space, tmp_path, crash_marker):
    command = [EXECUTABLE, "worker", f"--space={space.cluster.space}", f"--recipe={RECIPE}"]
    program = [sys.executable, recipe_program.__file__, crash_marker, space.saved_outputs]
    environment = make_environment(space.cluster.space) | {"TMPDIR": str(tmp_path)}
    workers = [
        spawn_process([*command, f"--node={node}", "--", *program], env=environment)
        for node in ("n1", "n2")
    ]
    yield workers
    for worker in workers:
        worker.kill()
        worker.wait()


def test_many_readers_and_a_subscriber_cause_one_regeneration(space):
    executions = []

    def record_execution(inputs, parameters):
        executions.append(inputs[0].name)
        return expand_inputs(inputs, parameters)

    space.start_workers(record_execution)
    space.wait_for_verified_workers()
    source = space.put_input()
    space.put_input("output/0")
    output = space.put_dependent_output("output/0", [source])
    last_version = space.put_input("output/0").version

    space.fail_holder("freeze")
    subscription = space.client.subscribe(["output/*"])
    with subscription["handle"], concurrent.futures.ThreadPoolExecutor(100) as executor:
        readers = [executor.submit(space.check_readable, output) for _ in range(100)]
        space.holder.wait_for_state("suspect")
        sample_count = executions.count(source.name)
        events = [space.client.poll(subscription, 60)["event"]]
        while events[-1].version < last_version:
            events.append(space.client.poll(subscription, 60)["event"])
        for reader in readers:
            reader.result()
    data_events = [event for event in events if event.kind != "retired"]
    assert [event.version for event in data_events] == [1, output.version, last_version]
    assert data_events[1].object.checksum == output.checksum
    assert executions.count(source.name) == sample_count + 1
    space.finish_and_check()


def test_chain_regenerates_without_a_reader_and_its_depth_is_bounded(space):
    assert len(space.cluster.get_status()["shards"]) > 1
    space.start_workers()
    space.wait_for_verified_workers()
    chain = []
    for depth in range(3):
        inputs = [space.put_input() for _ in range(6)] + chain[-1:]
        chain.append(space.put_dependent_output(f"chain/{depth}", inputs))
    assert space.put_output("chain/3", chain[-1:]).protection == "replicas"
    space.fail_holder("kill")
    for output in reversed(chain):
        space.wait_for_replicas(output)
        space.check_readable(output)
    assert space.get_recipe_status()["regenerations"] == 3
    space.finish_and_check()


def test_stat_and_status_show_lineage_workers_and_regenerations(space):
    def read_rows(*arguments):
        return [line.split() for line in space.cluster.run_cli(*arguments).stdout.splitlines()]

    space.start_workers()
    space.wait_for_verified_workers()
    source = space.put_input()
    output = space.put_dependent_output("output/0", [source])
    lineage = space.make_lineage("output/0", [source], output.step)
    assert space.get_version_info(output).lineage == lineage
    rows = read_rows("stat", output.name, f"--version={output.version}")
    assert ["recipe", RECIPE] in rows
    assert ["protection", "lineage"] in rows
    assert any(source.name in row for row in rows)
    [row] = [row for row in read_rows("status") if row[:2] == [RECIPE, "sampled"]]
    assert 0 < int(row[2]) <= space.get_recipe_status()["matched_samples"]
    assert row[3:] == ["2", "1", "0"]

    space.fail_holder("kill")
    space.wait_for_replicas(output)
    space.run.wait_for_repair()
    assert ["protection", "replicas"] in read_rows("stat", output.name)
    [row] = [row for row in read_rows("status") if row[:2] == [RECIPE, "sampled"]]
    assert row[3:] == ["2", "0", "1"]
    space.finish_and_check()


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
    space.wait_for_verified_workers()
    output = space.put_dependent_output("output/0", [space.put_input()])
    space.fail_holder("freeze")
    space.holder.wait_for_state("suspect")
    armed.release()
    try:
        space.check_readable(output)
        assert not armed.acquire(blocking=False)
    finally:
        finished.set()
    space.finish_and_check()


def put_output_with_cli(space, path, lineage):
    parameters = lineage.parameters | {"note": "; exit 1"}
    name, step = parameters["name"], parameters["step"]
    path.write_bytes(generate_payload(name, step))
    options = [f"--node={space.holder.name}", f"--step={step}", f'--attrs={{"step": {step}}}']
    options += [f"--recipe={RECIPE}", f"--parameters={json.dumps(parameters)}", "--single-replica"]
    for source_name, source_version in lineage.inputs:
        options += ["--input", source_name, source_version]
    fields = {"name": name, "step": step, "details": {"has_sequence": False}}
    with space.producer.history.record_operation("put", **fields) as record:
        space.cluster.run_cli("put", name, path, *options)
        info = space.client.client.stat(name)
        record.update(describe_version(info), kind=info.protection)
    holders = space.cluster.get_holders(info)
    return CommittedPut(name, info.version, step, info.checksum, info.protection, holders)


def test_crashed_worker_is_replaced_and_leaks_no_pin(
    space, command_workers, crash_marker, tmp_path
):
    space.wait_for_verified_workers()
    source = space.put_input(LARGE_NAME)
    inputs = [space.put_input("input/$(x)"), source]
    put_with_cli = functools.partial(put_output_with_cli, space, tmp_path / "output")
    output = space.put_dependent_output("output/0", inputs, put_with_cli)
    space.fail_holder("freeze")
    space.holder.wait_for_state("suspect")
    crash_marker.touch()
    space.check_readable(output)
    for worker in command_workers:
        worker.terminate()
    assert sorted(worker.wait(60) for worker in command_workers) == [-signal.SIGKILL, 0]
    space.retire_version(source)
    space.finish_and_check_freed(source)


def test_crashed_coordinator_leaks_no_pin(space):
    """The node dies during concurrent puts, so some are between their pins and their commit."""
    writer_count = 16
    space.start_workers()
    space.wait_for_verified_workers()
    source = space.put_input(LARGE_NAME)
    outputs = [space.put_dependent_output("output/first", [source])]
    completions = []
    for index in range(writer_count):
        lineage = space.make_lineage(f"output/{index}", [source])
        name, step = lineage.parameters["name"], lineage.parameters["step"]
        completions.append(space.run.connect(space.holder).start_put(name, step, lineage=lineage))
    with concurrent.futures.ThreadPoolExecutor(writer_count) as executor:
        puts = list(map(executor.submit, completions))
        concurrent.futures.wait(puts, return_when=concurrent.futures.FIRST_COMPLETED)
        space.fail_holder("kill")
        print(f"The crash interrupted {sum(not put.done() for put in puts)} puts")
    outputs += [space.parse_put(put.result()) for put in puts]
    space.retire_version(source)
    for output in outputs:
        space.wait_for_replicas(output)
        space.check_readable(output)
    space.finish_and_check_freed(source)


def test_nondeterministic_recipe_never_replaces_replicas(space):
    space.start_workers(lambda *arguments: os.urandom(len(expand_inputs(*arguments))))
    outputs = [space.put_output("output/0", [space.put_input()])]
    space.wait_for_trust("mismatched")
    outputs.append(space.put_output("output/0", [space.put_input()]))
    space.fail_holder("kill")
    for output in outputs:
        assert len(output.holders) == 2
        space.check_readable(output)
    space.finish_and_check()


def test_mismatch_of_a_sample_converts_earlier_outputs(space):
    suffix = bytearray()
    space.start_workers(lambda *arguments: expand_inputs(*arguments) + suffix)
    space.wait_for_verified_workers()
    output = space.put_dependent_output("output/0", [space.put_input()])
    suffix.extend(b"changed")
    space.wait_for_trust("mismatched")
    space.wait_for_replicas(output)
    space.fail_holder("kill")
    space.check_readable(output)
    space.finish_and_check()


def test_unsuitable_workers_inputs_and_streams_cause_replicas(space):
    space.start_workers(nodes=["n1", "n1"])
    space.wait_for_verified_workers(1)
    source = space.put_input()
    replicated_output = space.put_output("output/0", [source])
    assert replicated_output.protection == "replicas"
    space.start_workers(nodes=["n2"])
    space.wait_for_verified_workers()
    space.put_dependent_output("output/0", [source])

    check_result(space.client.create_stream("unprotected", tolerated_failures=0))
    assert len(space.put_output("output/1", [space.put_input("unprotected/0")]).holders) == 2
    check_result(space.client.create_stream("durable", durability="disk"))
    assert len(space.put_output("durable/0", [source]).holders) == 2
    assert len(space.put_output("output/2", [source._replace(name="unpublished")]).holders) == 2
    space.fail_holder("kill")
    space.check_readable(replicated_output)
    space.finish_and_check()


def test_closing_a_worker_waits_for_replicas(space):
    workers = space.start_workers()
    space.wait_for_verified_workers()
    output = space.put_dependent_output("output/0", [space.put_input()])
    for worker in workers:
        worker.close()
    space.fail_holder("kill")
    space.check_readable(output)
    space.finish_and_check()


def test_crash_of_every_worker_causes_replicas(space, command_workers):
    space.wait_for_verified_workers()
    output = space.put_dependent_output("output/0", [space.put_input()])
    for worker in command_workers:
        worker.kill()
    space.wait_for_replicas(output)
    space.fail_holder("kill")
    space.check_readable(output)
    space.finish_and_check()


def test_retired_input_is_freed_after_its_output_takes_replicas(space):
    space.start_workers()
    space.wait_for_verified_workers()
    source = space.put_input(LARGE_NAME)
    output = space.put_dependent_output("output/0", [source])
    space.retire_version(source)
    check_result(space.client.get(source.name), "retired")
    space.wait_for_replicas(output)
    space.finish_and_check_freed(source)


def test_differing_regeneration_is_reported_as_lost(space):
    suffix = bytearray()
    space.start_workers(lambda *arguments: expand_inputs(*arguments) + suffix)
    space.wait_for_verified_workers()
    output = space.put_dependent_output("output/0", [space.put_input()])
    space.cluster.wait_until(
        lambda: space.get_recipe_status()["streams"]["output"]["trust"] == "verified"
    )
    space.fail_holder("kill")
    # The checker counts this note as a second failure, which would justify a loss of any name.
    space.client.history.record_note("fault", kind="change_recipe")
    suffix.extend(b"changed")
    space.check_lost(output, reason="checksum")
    records = space.finish_and_check(allow_loss=True)
    lost_names = {record.name for record in records if "lost" in (record.result, record.kind)}
    assert {name for name in lost_names if not name.startswith("scratch/")} == {output.name}


def test_lost_input_is_the_reason_for_a_lost_output(space):
    space.start_workers(nodes=["n1", "n2", "n3"])
    space.wait_for_verified_workers(3)
    source = space.put_input("input/local", space.producer)
    output = space.put_dependent_output("output/0", [source])
    space.run.inject_fault("kill", source.holders)
    space.check_lost(output, reason=source.name)
    assert space.get_recipe_status()["dependent_versions"] == 0
    space.finish_and_check(allow_loss=True)

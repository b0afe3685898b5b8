"""Event sequences and checkpoints of a two-stage pipeline, through random faults."""

import collections
import concurrent.futures
import contextlib
import itertools
import os
import random
import shutil
import signal
import threading

import pytest

import rostrum
from fault_rounds import (
    CLUSTER_OPTIONS,
    DURATION,
    run_pause_round,
    run_random_rounds,
    run_signal_round,
    run_tolerated_round,
)
from local_space import LocalSpace
from recording_client import generate_payload

NAME_COUNT = 6
CHECKPOINT_INTERVAL = 4  # In seconds.
OUTPUT_NAMES = ["output/0", "output/1"]
RETRIED_ERRORS = (rostrum.UnavailableError, rostrum.OutcomeUnknownError, rostrum.BackpressureError)

pytestmark = pytest.mark.timeout(600 + 4 * DURATION)


def generate_input(name, step):
    return generate_payload(name, step)[:100_000].tobytes()


def put_once(client, generator, name, data, **options):
    """Repeat a put that has a sequence until it has committed. Some attempts time out early."""
    with contextlib.suppress(rostrum.AlreadyExistsError):
        while True:
            with contextlib.suppress(*RETRIED_ERRORS):
                client.put(name, data, timeout=generator.choice([0.002, 30, 30]), **options)
                return


def produce_inputs(client, name, saved_steps, stopped):
    generator = random.Random(name)
    for step in itertools.takewhile(lambda _: not stopped.wait(0.1), itertools.count(1)):
        put_once(client, generator, name, generate_input(name, step), step=step, sequence=step)
        saved_steps[name] = step


def derive_outputs(client, seed):
    """Put one output per input. At random, subscribe again between a put and its ack."""
    generator = random.Random(seed)
    while True:
        with contextlib.suppress(*RETRIED_ERRORS), client.subscribe("input/*", "stage") as events:
            for event in events:
                # Another member can have processed the same version.
                assert event.kind in ("data", "retired"), event
                if event.object:
                    assert event.object.data == generate_input(event.name, event.version), event
                    name = OUTPUT_NAMES[event.version % len(OUTPUT_NAMES)]
                    output = f"{event.name} {event.version}".encode()
                    put_once(client, generator, name, output, sequence=event.sequence)
                if generator.random() < 0.02:
                    break
                event.ack()
            else:
                return


def take_checkpoints(cluster, saved_steps, stopped):
    """Return a copy of the directory after each attempt, with the steps that it must have."""
    directory, checkpoints, required_steps = cluster.directory / "checkpoint", [], None
    while not stopped.wait(CHECKPOINT_INTERVAL):
        steps = dict(saved_steps)
        if cluster.run_cli("checkpoint", directory, check=False).returncode == 0:
            required_steps = steps
        if required_steps is not None:
            copy = cluster.directory / f"checkpoint-{len(checkpoints)}"
            checkpoints.append((shutil.copytree(directory, copy), required_steps))
    return checkpoints


def check_pipeline(client, required_steps):
    """Finish the second stage. Each input must then have exactly one output."""
    client.close_stream("input")
    derive_outputs(client, seed=0)
    outputs = collections.Counter(
        bytes(client.get(info.name, version=version).data).decode()
        for info in client.list("output/*")
        for version in range(1, info.version + 1)
    )
    last_steps = {info.name: info.step for info in client.list("input/*")}
    assert all(last_steps[name] >= step for name, step in required_steps.items())
    assert outputs == {
        f"{name} {step}": 1 for name, last in last_steps.items() for step in range(1, last + 1)
    }


def check_checkpoint(directory, required_steps):
    space = LocalSpace(directory.with_suffix(".restored"))
    try:
        space.start("--restore", directory, node_count=3)
        with rostrum.connect(space.path) as client:
            check_pipeline(client, required_steps)
    finally:
        for pid in space.find_processes():
            os.kill(pid, signal.SIGKILL)


def test_each_input_has_one_output_in_the_space_and_in_its_checkpoints(start_cluster, start_run):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    run, client = start_run(cluster), cluster.connect()
    client.create_stream("input", until_consumed=["stage"], keep_last=1)
    saved_steps, stopped = {}, threading.Event()
    pool = concurrent.futures.ThreadPoolExecutor(16)
    producers = [
        pool.submit(produce_inputs, node.connect(), f"input/{node.name}", saved_steps, stopped)
        for node in cluster.nodes[:NAME_COUNT]
    ]
    consumers = [
        pool.submit(derive_outputs, node.connect(), node.name) for node in cluster.nodes[-3:]
    ]
    checkpoints = pool.submit(take_checkpoints, cluster, saved_steps, stopped)
    pool.shutdown(wait=False)  # After a failure, the consumers end when their clients close.
    try:
        run_random_rounds([run_pause_round, run_tolerated_round, run_signal_round], run)
    finally:
        stopped.set()
    for producer in producers:
        producer.result()
    client.close_stream("input")
    for consumer in consumers:
        consumer.result()
    check_pipeline(client, saved_steps)
    assert checkpoints.result()
    for checkpoint in checkpoints.result():
        check_checkpoint(*checkpoint)

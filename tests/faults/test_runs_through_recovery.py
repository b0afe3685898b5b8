"""`rostrum recover` loses puts, steps and runs, while old ranks and subscribers continue."""

import concurrent.futures
import itertools
import random
import threading
import time

import pytest

from fault_rounds import SEED
from history_checker import CheckOptions, check_history, format_report, read_history
from recording_client import check_result

pytestmark = pytest.mark.timeout(600)

RANK_COUNT = 2
STREAM_COUNT = 12


class Stage:
    def __init__(self, client, stream):
        self.client, self.stream = client, stream
        self.steps = itertools.count(1)
        self.runs = []
        check_result(client.create_stream(stream))
        self.begin_run()
        self.put_step(ranks=[0])
        self.put_step(ranks=[1])

    def begin_run(self):
        record = self.client.begin_run(self.stream, RANK_COUNT)
        if record["result"] == "ok":
            self.runs.append(record["details"]["run"])

    def put_step(self, ranks=range(RANK_COUNT), run=None):
        step = next(self.steps)
        for rank in ranks:
            self.client.put(f"{self.stream}/{rank}", step, run=run or self.runs[-1])

    def make_random_calls(self, generator):
        for function in generator.choices(
            [self.put_step, self.begin_run], k=generator.randint(0, 3)
        ):
            function()

    def resume_with_old_ranks(self):
        for rank in range(RANK_COUNT):
            for selector in ({}, {"version": 1}, {"version": 2}, {"version": 3}):
                self.client.get(f"{self.stream}/{rank}", **selector)
        self.begin_run()
        for run in self.runs:
            self.put_step(run=run)


def consume_events(client, subscription, stopped):
    with subscription["handle"]:
        while not subscription["handle"].ended and not stopped.is_set():
            if client.poll(subscription, timeout=1)["result"] != "ok":
                stopped.wait(0.1)


def lose_log_entries(run, stages, generator):
    """Recover from the log of a node that has missed the stages' last calls."""
    survivor, *others = run.cluster.nodes
    time.sleep(1)  # It usually records the earlier commits meanwhile.
    run.inject_fault("terminate", [survivor])
    for stage in stages:
        stage.make_random_calls(generator)
    run.inject_fault("wipe", others)
    survivor.start(wait=False)
    survivor.wait_for_port()
    del run.faults[survivor]
    run.client.history.record_note("accept_loss")
    run.cluster.run_cli("recover", "--accept-loss", "--timeout=80s")
    run.recover_space(allow_loss=True)


def test_no_run_repeats_and_no_loss_is_silent(start_cluster, start_run):
    cluster = start_cluster(3, shards=2, failure_timeout="2s")
    run, generator, stopped = start_run(cluster), random.Random(SEED), threading.Event()
    stages = [Stage(run.client, f"field{index}") for index in range(STREAM_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(STREAM_COUNT) as pool:
        try:
            consumers = []
            for stage in stages:
                client = run.connect(cluster)
                subscription = check_result(client.subscribe([f"{stage.stream}/*"]))
                consumers.append(pool.submit(consume_events, client, subscription, stopped))
                stage.make_random_calls(generator)
            lose_log_entries(run, stages, generator)
            for stage in stages[::3]:
                stage.resume_with_old_ranks()
            run.stop_nodes_cleanly()
            run.recover_space(allow_loss=True)
            for stage in stages[1::3]:
                stage.resume_with_old_ranks()
            for stage in stages:
                check_result(run.client.close_stream(stage.stream))
            stalled_consumers = concurrent.futures.wait(consumers, timeout=120).not_done
        finally:
            stopped.set()
    for consumer in consumers:
        consumer.result()
    records = read_history([run.directory])
    violations = check_history(records, CheckOptions())
    print(format_report(records, violations))
    assert not violations
    assert not stalled_consumers

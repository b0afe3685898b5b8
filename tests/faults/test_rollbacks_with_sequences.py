"""Stages repeat sequences and roll back consumed steps, while nodes fail and the space restarts."""

import collections
import concurrent.futures
import itertools
import random
import threading

import pytest

import fault_rounds
from recording_client import check_result

pytestmark = pytest.mark.timeout(600 + 2 * fault_rounds.DURATION)

RANK_COUNT = 2
GROUP = "review"
CALLS_PER_STREAM = 80


class Stage:
    """One process that puts, consumes and rolls back a stream. Rank 0 runs ahead of the others."""

    def __init__(self, client, stream, generator):
        self.client, self.stream, self.random = client, stream, generator
        self.tags = itertools.count(1)
        self.step_interval = generator.choice([1, 10])
        self.sequences = [0] * RANK_COUNT
        self.puts = []
        self.uses_runs = generator.random() < 0.5
        settings = {"until_consumed": [GROUP], "keep_last": generator.choice([None, None, 2])}
        check_result(client.create_stream(stream, **settings))
        self.run = 0
        if self.uses_runs:
            self.roll_back()
        for rank in range(RANK_COUNT):
            self.put_next_step(rank)
        self.puts.clear()  # Nothing retires the first step, so a run can always resume.

    def put_sequence(self, name, sequence, step):
        options = {"sequence": sequence, "tag": next(self.tags), "run": self.run}
        record = self.client.put(f"{self.stream}/{name}", step, **options)
        if record["result"] == "ok":
            self.puts.append(record)

    def put_next_step(self, rank=None):
        rank = self.random.choice([0, *range(RANK_COUNT)]) if rank is None else rank
        self.sequences[rank] += 1
        self.put_sequence(rank, self.sequences[rank], self.sequences[rank] * self.step_interval)

    def repeat_sequence(self):
        rank = self.random.randrange(RANK_COUNT)
        highest = self.sequences[rank]
        sequence = highest if self.uses_runs else self.random.randint(1, highest)
        self.put_sequence(rank, sequence, sequence * self.step_interval)

    def put_unordered_steps(self):
        """The sequence counts the puts, so it equals only some of the steps."""
        name = f"unordered{next(self.tags)}"
        puts = [] if self.uses_runs else list(enumerate(self.random.sample(range(1, 5), 4), 1))
        offset = max(self.sequences) * self.step_interval
        for sequence, step in puts * 2:
            self.put_sequence(name, offset + sequence, offset + step)

    def consume_version(self):
        for put in self.random.sample(self.puts[-6:], min(len(self.puts), 2)):
            if self.random.random() < 0.8:
                self.client.ack(put["name"], put["version"], GROUP)
            else:
                self.client.retire(put["name"], put["version"])

    def roll_back(self):
        if self.uses_runs:
            details = check_result(self.client.begin_run(self.stream, RANK_COUNT))["details"]
            self.run, step = details["run"], details["step"] or 0
        else:
            step = max(1, min(self.sequences) - self.random.choice([0, 0, 2])) * self.step_interval
            check_result(self.client.retire_after_step(f"{self.stream}/*", step))
        self.sequences = [step // self.step_interval] * RANK_COUNT

    def read_stream(self):
        self.client.list_names(f"{self.stream}/*")
        self.client.find_complete_step(f"{self.stream}/*", RANK_COUNT)
        for put in self.puts[-6:]:
            self.client.stat(put["name"], version=put["version"])

    def make_random_call(self):
        weights = {
            self.put_next_step: 16,
            self.consume_version: 8,
            self.repeat_sequence: 4,
            self.roll_back: 4,
            self.read_stream: 4,
            self.put_unordered_steps: 1,
        }
        self.random.choices(list(weights), list(weights.values()))[0]()


def run_stages(client, index, stopped):
    generator = random.Random(f"{fault_rounds.SEED} {index}")
    for stream_index in itertools.count():
        stage = Stage(client, f"stage{index}-{stream_index}", generator)
        for _ in range(CALLS_PER_STREAM):
            stopped.wait(generator.expovariate(25))
            stage.make_random_call()
        if stopped.is_set():
            return


def test_sequences_through_rollbacks_faults_and_shutdowns(start_cluster, start_run):
    run = start_run(start_cluster(**fault_rounds.CLUSTER_OPTIONS))
    stopped = threading.Event()
    rounds = [
        fault_rounds.run_tolerated_round,
        fault_rounds.run_signal_round,
        fault_rounds.run_maintenance_round,
    ]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(run_stages, run.connect(node, timeout=120), index, stopped)
            for index, node in enumerate(run.cluster.nodes[:3])
        ]
        try:
            fault_rounds.run_random_rounds(rounds, run)
        finally:
            stopped.set()
    for future in futures:
        future.result()
    results = collections.Counter(record.result for record in run.finish_and_check())
    assert results["already_exists"]

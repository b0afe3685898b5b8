"""A stage restarts again and again, while its earlier runs still put and nodes fail."""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import threading

import pytest

import fault_rounds
from recording_client import check_result


def run_rank(client, rank, run, stopped):
    """Put steps, omitting a few, until the run is fenced."""
    generator = random.Random(run["run"] * 10 + rank)
    with contextlib.closing(client.client):
        for step in itertools.count((run["step"] or 0) + 1):
            if stopped.wait(generator.uniform(0, 0.1)):
                return
            if generator.random() < 0.9:
                record = client.put(f"field/{rank}", step, tag=run["run"], run=run["run"])
                if record["result"] == "fenced":
                    return


def consume_events(client, subscription):
    with subscription["handle"]:
        while not subscription["handle"].ended and client.poll(subscription, 1)["result"] == "ok":
            pass


def check_restarting_stage(checked_run, inject_faults):
    """`inject_faults` takes a function that waits for three more runs."""
    cluster = checked_run.cluster
    driver, stopped = checked_run.connect(cluster.nodes[0]), threading.Event()
    check_result(driver.create_stream("field", keep_steps=3))
    runs, futures = [], []

    def restart_stage():
        generator = random.Random(0)
        while not stopped.wait(generator.uniform(0, 0.8)):
            rank_count = generator.randint(2, 4)
            run = check_result(driver.begin_run("field", rank_count))["details"]
            if run["step"] is not None:
                reads = [check_result(driver.get(f"field/{i}", step=run["step"])) for i in (0, 1)]
                assert reads[0]["tag"] == reads[1]["tag"] == reads[0]["object"].run
            runs.append(run)
            for rank in range(rank_count):
                futures.append(
                    pool.submit(run_rank, checked_run.connect(cluster), rank, run, stopped)
                )

    def wait_for_runs():
        expected_count = len(runs) + 3
        cluster.wait_until(lambda: len(runs) >= expected_count or launcher.done())

    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        for index, node in enumerate(cluster.nodes):
            client = checked_run.connect(node)
            subscription = check_result(
                client.subscribe(["field/*"], complete_steps=index % 2 == 0)
            )
            futures.append(pool.submit(consume_events, client, subscription))
        launcher = pool.submit(restart_stage)
        try:
            inject_faults(wait_for_runs)
        finally:
            stopped.set()
            concurrent.futures.wait([launcher, *futures[len(cluster.nodes) :]])
            check_result(driver.close_stream("field"))
    for future in (launcher, *futures):
        future.result()
    records = checked_run.finish_and_check()
    outcomes = collections.Counter(record.kind or record.result for record in records)
    assert runs[-1]["step"] and all(outcomes[key] for key in ("fenced", "rollback", "data"))


def test_no_step_mixes_runs_while_leaders_fail(start_cluster, start_run):
    checked_run = start_run(start_cluster(6, rack_count=3, ram="128MB", shards=2))

    def fail_leaders(wait_for_runs):
        for index, kind in enumerate(["kill", "freeze"]):
            wait_for_runs()
            checked_run.inject_fault(kind, [checked_run.find_leader(index)])
            wait_for_runs()
            checked_run.recover_space()

    check_restarting_stage(checked_run, fail_leaders)


@pytest.mark.timeout(600 + 2 * fault_rounds.DURATION)
def test_no_step_mixes_runs_through_random_faults(start_cluster, start_run):
    checked_run = start_run(start_cluster(**fault_rounds.CLUSTER_OPTIONS))
    rounds = [
        fault_rounds.run_pause_round,
        fault_rounds.run_signal_round,
        fault_rounds.run_tolerated_round,
    ]

    def inject_faults(wait_for_runs):
        fault_rounds.run_random_rounds(rounds, checked_run)
        wait_for_runs()

    check_restarting_stage(checked_run, inject_faults)

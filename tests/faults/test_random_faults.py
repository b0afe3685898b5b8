"""Random faults under load. fault_rounds.py describes the environment variables."""

import functools

import pytest

from fault_rounds import (
    CLUSTER_OPTIONS,
    DURATION,
    SEED,
    run_disk_damage_round,
    run_disk_error_round,
    run_excess_round,
    run_maintenance_round,
    run_pause_round,
    run_random_rounds,
    run_signal_round,
    run_successive_round,
    run_tolerated_round,
)

pytestmark = pytest.mark.timeout(600 + 2 * DURATION)


@pytest.fixture
def run_rounds(create_cluster, shape_network, start_run):
    def run_and_check_rounds(
        rounds, has_partitions=False, fault_library=None, capacity=(), **run_options
    ):
        cluster = create_cluster(**CLUSTER_OPTIONS | dict(capacity))
        network = shape_network(cluster) if has_partitions else None
        for node in cluster.nodes if fault_library else []:
            node.preload_fault_library(fault_library, f"{node.data_directory}/")
        run = start_run(cluster.start(), seed=SEED, pulls_backlog=True, **run_options)
        run.start_workers(cluster.nodes[:4])
        run_random_rounds(rounds, run, network)
        records = run.finish_and_check()
        assert any(record.kind == "lineage" for record in records)
        successes = [record for record in records if record.result == "ok"]
        assert any("part" in record.details for record in successes)
        assert any(record.details.get("ranges") for record in successes)

    return run_and_check_rounds


def test_tolerated_faults_with_partitions(run_rounds):
    run_rounds([run_tolerated_round], has_partitions=True)


def test_tolerated_faults_between_drains_and_shutdowns(run_rounds):
    run_rounds([run_tolerated_round, run_maintenance_round])


def test_tolerated_faults_in_a_full_space(run_rounds):
    run_rounds([run_tolerated_round], capacity={"ram": "16MB", "disk": "20MB"}, call_timeout=0.5)


def test_faults_beyond_the_protection_level(run_rounds):
    run_rounds([run_excess_round], has_partitions=True, call_timeout=2)


def test_stream_changes_through_tolerated_faults(run_rounds):
    run_rounds([run_tolerated_round], has_partitions=True, changes_streams=True)


def test_stream_changes_through_excess_faults_and_shutdowns(run_rounds):
    rounds = [run_excess_round, functools.partial(run_maintenance_round, allow_loss=True)]
    run_rounds(rounds, call_timeout=2, changes_streams=True)


def test_short_pauses_signals_and_successive_failures(run_rounds):
    run_rounds([run_pause_round, run_signal_round, run_successive_round], changes_streams=True)


def test_disk_faults_before_node_failures(run_rounds, fault_library):
    rounds = [run_disk_error_round, run_disk_damage_round]
    run_rounds(rounds, fault_library=fault_library, capacity={"ram": "16MB"})

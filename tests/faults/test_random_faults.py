"""Random faults under load.

ROSTRUM_FAULT_SECONDS sets the duration. ROSTRUM_FAULT_SEED selects the faults and the calls, but
not their timing. ROSTRUM_FAULT_TOLERATED_FAILURES is the number of racks that fail at once.
"""

import functools
import os
import random
import signal
import time

import pytest

DURATION = float(os.environ.get("ROSTRUM_FAULT_SECONDS", "15"))
SEED = int(os.environ.get("ROSTRUM_FAULT_SEED", "1"))
TOLERATED_FAILURES = int(os.environ.get("ROSTRUM_FAULT_TOLERATED_FAILURES", "1"))
FAILURE_TIMEOUT = 2
NODE_FAULTS = ["freeze", "freeze", "kill", "wipe", "roll_back", "terminate"]

pytestmark = pytest.mark.timeout(600 + 2 * DURATION)


def choose_victims(generator, run):
    """Return a list of nodes for each rack that fails."""
    nodes = run.cluster.nodes
    victims = {}
    for _ in range(TOLERATED_FAILURES):
        node = generator.choice([generator.choice(nodes), run.find_leader(generator.randrange(4))])
        rack_nodes = [other for other in nodes if other.rack == node.rack]
        victims[node.rack] = rack_nodes if generator.random() < 0.3 else [node]
    return list(victims.values())


def inject_fault(generator, run, network, kind, victims):
    run.inject_fault(kind, victims)
    if kind != "partition":
        return
    peers = [node for node in run.cluster.nodes if run.faults.get(node) != "partition"]
    peers = generator.sample(peers, len(peers))[: generator.choice([1, 3, None, None])]
    directions = [(victims, peers), (peers, victims)]
    for sources, destinations in generator.sample(directions, generator.choice([1, 2])):
        network.block_traffic(sources, destinations)


def sleep_randomly(generator):
    # The range spans the hedge, suspicion, election and failure timeouts.
    time.sleep(FAILURE_TIMEOUT * 10 ** generator.uniform(-2, 0.4))


def run_maintenance_round(generator, run, _network, allow_loss=False):
    run.stop_nodes_cleanly(generator.choice([None, generator.choice(run.cluster.nodes)]))
    run.recover_space(allow_loss)


def run_excess_round(generator, run, network):
    """Fail more racks than the space tolerates, at different times. No disk becomes stale."""
    kinds = ["freeze", "kill", "terminate"] + (["partition"] * 2 if network else [])
    nodes = generator.sample(run.cluster.nodes, len(run.cluster.nodes))
    for index in range(0, generator.randint(3, len(nodes)), 2):
        inject_fault(generator, run, network, generator.choice(kinds), nodes[index : index + 2])
        sleep_randomly(generator)
    if network:
        network.heal_partitions()
    run.recover_space(allow_loss=True)
    run.wait_for_progress()


def run_tolerated_round(generator, run, network):
    kinds = NODE_FAULTS + (["partition"] * 4 if network else [])
    faults = [(generator.choice(kinds), victims) for victims in choose_victims(generator, run)]
    for kind, victims in faults:
        run.snapshot_disks(victims if kind == "roll_back" else [])
    sleep_randomly(generator)
    for kind, victims in faults:
        inject_fault(generator, run, network, kind, victims)

    worker_index = generator.choice(list(run.workers))
    worker_fault = generator.choice([None, None, "freeze", "kill"])
    if worker_fault == "freeze":
        run.workers[worker_index].send_signal(signal.SIGSTOP)
    elif worker_fault == "kill":
        run.kill_worker(worker_index)
    sleep_randomly(generator)
    for worker in run.workers.values():
        worker.send_signal(signal.SIGCONT)
    if network:
        network.heal_partitions()
    run.end_faults()

    if generator.random() < 0.3:
        # The same nodes fail again while they rejoin.
        time.sleep(10 ** generator.uniform(-2, 0))
        for _, victims in faults:
            run.inject_fault(generator.choice(["freeze", "kill", "wipe"]), victims)
        sleep_randomly(generator)
    run.recover_space()
    run.start_workers([generator.choice(run.cluster.nodes)] if worker_fault == "kill" else [])


@pytest.fixture
def run_rounds(create_cluster, shape_network, start_run):
    def run_random_rounds(rounds, has_partitions=False, ram="32MB", disk="1GB", **run_options):
        rack_count = 2 * TOLERATED_FAILURES + 2
        cluster = create_cluster(
            2 * rack_count,
            rack_count,
            ram=ram,
            disk=disk,
            tolerated_failures=TOLERATED_FAILURES,
            failure_timeout=f"{FAILURE_TIMEOUT}s",
        )
        network = shape_network(cluster) if has_partitions else None
        run = start_run(cluster.start(), seed=SEED, pulls_backlog=True, **run_options)
        run.start_workers(cluster.nodes[:4])
        generator = random.Random(SEED)
        deadline = time.monotonic() + DURATION
        while time.monotonic() < deadline:
            generator.choice(rounds)(generator, run, network)
        records = run.finish_and_check()
        assert any(record.kind == "lineage" for record in records)
        successes = [record for record in records if record.result == "ok"]
        assert any("part" in record.details for record in successes)
        assert any(record.details.get("ranges") for record in successes)

    return run_random_rounds


def test_tolerated_faults_with_partitions(run_rounds):
    run_rounds([run_tolerated_round], has_partitions=True)


def test_tolerated_faults_between_drains_and_shutdowns(run_rounds):
    run_rounds([run_tolerated_round, run_maintenance_round])


def test_tolerated_faults_in_a_full_space(run_rounds):
    run_rounds([run_tolerated_round], ram="16MB", disk="20MB", call_timeout=0.5)


def test_faults_beyond_the_protection_level(run_rounds):
    run_rounds([run_excess_round], has_partitions=True, call_timeout=2)


def test_stream_changes_through_tolerated_faults(run_rounds):
    run_rounds([run_tolerated_round], has_partitions=True, changes_streams=True)


def test_stream_changes_through_excess_faults_and_shutdowns(run_rounds):
    rounds = [run_excess_round, functools.partial(run_maintenance_round, allow_loss=True)]
    run_rounds(rounds, call_timeout=2, changes_streams=True)

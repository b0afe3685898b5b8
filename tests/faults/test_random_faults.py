"""Random faults within the protection level, under load.

ROSTRUM_FAULT_SECONDS sets the duration. ROSTRUM_FAULT_SEED selects the faults and the calls, but
not their timing. ROSTRUM_FAULT_TOLERATED_FAILURES is the number of racks that fail at once.
"""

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


def choose_victims(generator, run):
    """Return a list of nodes for each rack that fails."""
    nodes = run.cluster.nodes
    victims = {}
    for _ in range(TOLERATED_FAILURES):
        node = generator.choice([generator.choice(nodes), run.find_leader(generator.randrange(4))])
        rack_nodes = [other for other in nodes if other.rack == node.rack]
        victims[node.rack] = rack_nodes if generator.random() < 0.3 else [node]
    return list(victims.values())


def partition_nodes(generator, run, network, victims):
    peers = [node for node in run.cluster.nodes if node not in victims]
    peers = generator.sample(peers, generator.choice([1, len(peers) // 2, len(peers), len(peers)]))
    directions = [(victims, peers), (peers, victims)]
    for sources, destinations in generator.sample(directions, generator.choice([1, 2])):
        network.block_traffic(sources, destinations)


def run_fault_round(generator, run, network):
    def sleep_randomly():
        # The range spans the hedge, suspicion, election and failure timeouts.
        time.sleep(FAILURE_TIMEOUT * 10 ** generator.uniform(-2, 0.4))

    kinds = NODE_FAULTS + (["partition"] * 4 if network else [])
    faults = [(generator.choice(kinds), victims) for victims in choose_victims(generator, run)]
    for kind, victims in faults:
        run.snapshot_disks(victims if kind == "roll_back" else [])
    sleep_randomly()
    for kind, victims in faults:
        run.inject_fault(kind, victims)
        if kind == "partition":
            partition_nodes(generator, run, network, victims)

    worker_index = generator.choice(list(run.workers))
    worker_fault = generator.choice([None, None, "freeze", "kill"])
    if worker_fault == "freeze":
        run.workers[worker_index].send_signal(signal.SIGSTOP)
    elif worker_fault == "kill":
        run.kill_worker(worker_index)
    sleep_randomly()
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
        sleep_randomly()
    run.recover_space()
    run.start_workers([generator.choice(run.cluster.nodes)] if worker_fault == "kill" else [])


@pytest.mark.timeout(600 + 2 * DURATION)
@pytest.mark.parametrize("links", ["loopback", "partitions"])
def test_random_faults(create_cluster, request, start_run, links):
    rack_count = 2 * TOLERATED_FAILURES + 2
    cluster = create_cluster(
        2 * rack_count,
        rack_count,
        ram="32MB",
        disk="1GB",
        tolerated_failures=TOLERATED_FAILURES,
        failure_timeout=f"{FAILURE_TIMEOUT}s",
    )
    network = request.getfixturevalue("shape_network")(cluster) if links == "partitions" else None
    run = start_run(cluster.start(), seed=SEED)
    run.start_workers(cluster.nodes[:4])
    generator = random.Random(SEED)
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        run_fault_round(generator, run, network)
    run.finish_and_check()

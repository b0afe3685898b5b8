"""Rounds of random faults. Each takes a generator, a CheckedRun and a shaped network or None.

ROSTRUM_FAULT_SECONDS sets the duration. ROSTRUM_FAULT_SEED selects the faults and the calls, but
not their timing. ROSTRUM_FAULT_TOLERATED_FAILURES is the number of racks that fail at once.
"""

import os
import random
import signal
import time

DURATION = float(os.environ.get("ROSTRUM_FAULT_SECONDS", "15"))
SEED = int(os.environ.get("ROSTRUM_FAULT_SEED", "1"))
TOLERATED_FAILURES = int(os.environ.get("ROSTRUM_FAULT_TOLERATED_FAILURES", "1"))
FAILURE_TIMEOUT = 2
CLUSTER_OPTIONS = {
    "node_count": 4 * TOLERATED_FAILURES + 4,
    "rack_count": 2 * TOLERATED_FAILURES + 2,
    "ram": "32MB",
    "disk": "1GB",
    "tolerated_failures": TOLERATED_FAILURES,
    "failure_timeout": f"{FAILURE_TIMEOUT}s",
}
NODE_FAULTS = ["freeze", "freeze", "kill", "wipe", "roll_back", "terminate"]
DISK_FAULTS = ["read error", "write error", "full", "hang"]
SIGNALS = [signal.Signals[f"SIG{name}"] for name in ("TERM", "INT", "HUP", "QUIT", "XCPU", "USR1")]


def run_random_rounds(rounds, run, network=None):
    """Run each of `rounds` once, and then random ones until DURATION has passed."""
    generator = random.Random(SEED)
    deadline = time.monotonic() + DURATION
    for run_round in rounds:
        run_round(generator, run, network)
    while time.monotonic() < deadline:
        generator.choice(rounds)(generator, run, network)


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

    worker_index = generator.choice(list(run.workers) or [None])
    worker_fault = worker_index and generator.choice([None, None, "freeze", "kill"])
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


def run_pause_round(generator, run, _network):
    """Pause nodes for 50 to 300 ms, which causes wrong suspicions. One of them may then crash."""
    for _ in range(8):
        nodes = generator.sample(run.cluster.nodes, generator.choice([1, 1, 2, 4]))
        nodes = generator.choice([nodes, [run.find_leader(generator.randrange(4))]])
        run.pause_nodes(nodes, generator.uniform(0.05, 0.3))
        time.sleep(10 ** generator.uniform(-2.5, -0.5))
    if generator.random() < 0.3:
        run.inject_fault("wipe", [generator.choice([nodes[0], *run.cluster.nodes[:4]])])
    run.recover_space()


def run_signal_round(generator, run, _network):
    """Signal every node until it exits, as a scheduler does. One may fail during its flush."""
    run.record_stop("signals", run.cluster.nodes)

    def signal_running_nodes():
        nodes = [node for node in run.cluster.nodes if node.is_running()]
        for node in nodes:
            node.process.send_signal(generator.choice(SIGNALS))
        return nodes

    if generator.random() < 0.5:
        signal_running_nodes()
        run.inject_fault(generator.choice(["kill", "wipe"]), [generator.choice(run.cluster.nodes)])
    run.cluster.wait_until(lambda: not signal_running_nodes(), description="the nodes to exit")
    run.wait_for_clean_exits(set(run.cluster.nodes) - set(run.faults), "terminate")
    run.recover_space()
    run.wait_for_progress()


def fail_another_rack(generator, run, failed_node):
    """Erase a node of another rack as soon as `status` states that the space survives that."""
    run.wait_until_survivable(failed_node)
    nodes = [node for node in run.cluster.nodes if node.rack != failed_node.rack]
    run.inject_fault("wipe", [generator.choice(nodes)])


def run_successive_round(generator, run, _network):
    node = generator.choice(run.cluster.nodes)
    run.inject_fault(generator.choice(["kill", "wipe"]), [node])
    if generator.random() < 0.5:
        run.end_faults()
    fail_another_rack(generator, run, node)
    sleep_randomly(generator)
    run.recover_space()


def run_disk_error_round(generator, run, _network):
    """A disk fails under a running node. It then works again, or that node or another one fails."""
    node = generator.choice(run.cluster.nodes)
    with run.fail_disk(node, generator.choice(DISK_FAULTS)):
        if generator.random() < 0.7:
            fail_another_rack(generator, run, node)
        elif generator.random() < 0.5:
            sleep_randomly(generator)
            run.inject_fault("kill", [node])
        sleep_randomly(generator)
    run.recover_space()


def run_disk_damage_round(generator, run, _network):
    """Files of a node are corrupted or deleted without any error, and the node later crashes."""
    node = generator.choice(run.cluster.nodes)
    run.damage_files(node, generator)
    sleep_randomly(generator)
    run.inject_fault("kill", [node])
    run.recover_space()

"""Rounds in which one rack fails while another part is slow. They need a shaped network.

A fault is a context manager of a generator, a CheckedRun, the network and the affected nodes.
"""

import contextlib
import itertools
import threading
import time

import link_faults
import queue_workload
from adapters import fail_adapter, repair_adapter
from network_faults import set_link_rate

LATE_PATH_RATE = 6_000_000


def list_peers(run, nodes):
    return [node for node in run.cluster.nodes if node not in nodes]


@contextlib.contextmanager
def crash_hosts(generator, run, network, nodes):
    """The nodes and their workers end without a FIN, and return with a kept or an empty disk."""
    run.inject_fault("partition", nodes)
    network.isolate_nodes(nodes)
    indexes = [index for index in run.workers if run.worker_nodes[index] in nodes]
    for index in indexes:
        run.kill_worker(index)
    run.inject_fault(generator.choice(["kill", "wipe"]), nodes)
    yield


@contextlib.contextmanager
def stop_nodes(generator, run, _network, nodes):
    kind = generator.choice(["freeze", "freeze", "kill", "wipe", "terminate", "roll_back"])
    if kind == "roll_back":
        run.snapshot_disks(nodes)
        time.sleep(generator.uniform(0, 2))
    run.inject_fault(kind, nodes)
    yield


@contextlib.contextmanager
def cut_links(generator, run, network, nodes):
    """Cut one or both directions, to some or all peers."""
    run.inject_fault("partition", nodes)
    peers = list_peers(run, nodes)
    peers = generator.sample(peers, generator.choice([1, 3, len(peers)]))
    directions = [(nodes, peers), (peers, nodes)]
    for sources, destinations in generator.sample(directions, generator.choice([1, 2])):
        network.block_traffic(sources, destinations)
    yield


@contextlib.contextmanager
def slow_link(generator, run, network, node):
    run.record_stop("slow_link", [node])
    set_link_rate(network, [node], generator.choice([3_000_000, 8_000_000]))
    yield
    set_link_rate(network, [node], link_faults.LINK_RATE)


@contextlib.contextmanager
def lose_packets(generator, run, _network, node):
    run.record_stop("lossy_link", [node])
    with link_faults.drop_packets(node, generator.choice([1, 3]), ["iifname", "oifname"]):
        yield


@contextlib.contextmanager
def damage_packets(generator, run, _network, _node):
    run.record_stop("damaged_packets", run.cluster.nodes)
    with link_faults.damage_packets(generator):
        yield


@contextlib.contextmanager
def slow_paths(generator, run, network, node):
    peers = generator.sample(list_peers(run, [node]), 3)
    run.record_stop("slow_paths", [node, *peers])
    rate = generator.choice([500_000, 2_000_000, LATE_PATH_RATE])
    network.limit_paths(([node], peers, rate), (peers, [node], rate))
    yield
    network.limit_paths()


@contextlib.contextmanager
def slow_worker_paths(generator, run, network, _node):
    """At this rate a large transfer from or to a worker's node is late, and starts detours."""
    nodes = [run.worker_nodes[index] for index in run.workers]
    peers = nodes + generator.sample(list_peers(run, nodes), 2)
    run.record_stop("slow_paths", peers)
    pairs = [pair for pair in itertools.permutations(peers, 2) if set(pair) & set(nodes)]
    network.limit_paths(*(([source], [target], LATE_PATH_RATE) for source, target in pairs))
    time.sleep(3)
    yield
    network.limit_paths()


@contextlib.contextmanager
def throttle_node(_generator, run, _network, node):
    """Pause the node for 80% of the time."""
    run.record_stop("throttled", [node])
    stopped = threading.Event()

    def pause_repeatedly():
        while not stopped.wait(0.02):
            node.freeze()
            time.sleep(0.08)
            node.resume()

    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


@contextlib.contextmanager
def stall_group(_generator, run, _network, _node):
    run.record_stop("stalled_group", [])
    (run.directory / queue_workload.STALL_FILE_NAME).touch()
    time.sleep(5)
    yield
    (run.directory / queue_workload.STALL_FILE_NAME).unlink()


@contextlib.contextmanager
def lose_adapter(generator, run, _network, node):
    run.record_stop("failed_adapter", [node])
    index = generator.randrange(link_faults.ADAPTER_COUNT)
    fail_adapter(node, index)
    yield
    repair_adapter(node, index)


FAILURES = [crash_hosts, crash_hosts, stop_nodes, stop_nodes, cut_links]
SLOW_PARTS = [slow_link, lose_packets, damage_packets, slow_paths, throttle_node, stall_group]


def choose_victims(generator, run, spared_node, relayed_bytes):
    """Return a worker's node, a leader, the busiest relay or any node, and perhaps its rack."""
    nodes = [node for node in run.cluster.nodes if node != spared_node]
    bytes_now = link_faults.get_relayed_bytes(run)
    relay = max(
        nodes, key=lambda node: bytes_now.get(node.name, 0) - relayed_bytes.get(node.name, 0)
    )
    node = generator.choice([relay, link_faults.choose_node(generator, run)])
    node = node if node in nodes else relay
    rack = [other for other in nodes if other.rack == node.rack]
    return rack if generator.random() < 0.3 else [node]


def make_paired_round(slow_part):
    def run_paired_round(generator, run, network):
        node = link_faults.choose_node(generator, run)
        relayed_bytes = link_faults.get_relayed_bytes(run)
        with slow_part(generator, run, network, node):
            time.sleep(generator.uniform(0, 5))
            victims = choose_victims(generator, run, node, relayed_bytes)
            with generator.choice(FAILURES)(generator, run, network, victims):
                # The range spans the suspicion, election and failure timeouts, and the repair.
                time.sleep(10 ** generator.uniform(-0.7, 1))
        network.heal_partitions()
        run.recover_space()

    return run_paired_round

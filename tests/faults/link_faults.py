"""Rounds of faults of links and adapters; see fault_rounds.py. They need a shaped network."""

import contextlib
import time

from adapters import fail_adapter, repair_adapter
from fault_rounds import sleep_randomly
from harness import run_program
from network_faults import set_link_rate

LINK_RATE = 60_000_000
ADAPTER_COUNT = 2


@contextlib.contextmanager
def drop_packets(node, loss_percent, port_fields):
    """Drop a random share of the packets that `node` sends ("iifname") or receives ("oifname")."""
    port = f"host{node.name[1:]}"
    rules = "".join(
        f'{field} "{port}" numgen random mod 100 < {loss_percent} drop;' for field in port_fields
    )
    chain = f"chain forward {{ type filter hook forward priority 0; {rules} }}"
    run_program("nft", "-f", "-", input=f"table ip loss {{\n{chain}\n}}\n")
    yield
    run_program("nft", "delete", "table", "ip", "loss")


@contextlib.contextmanager
def damage_packets(generator):
    """Overwrite one byte of a few packets. The virtual adapters do not verify TCP's checksum."""
    rules = ""
    # The first offsets are in frame headers. Only large packets have the last.
    for offsets, period in [(range(32, 64), 6000), (range(64, 200), 3000), (range(200, 230), 300)]:
        offset = generator.choice(offsets)
        rules += (
            f"meta l4proto tcp meta length gt {offset + 30} numgen random mod {period} == 0 "
            f"@th,{8 * offset},8 set {generator.randrange(256)};"
        )
    chain = f"chain forward {{ type filter hook forward priority 0; {rules} }}"
    run_program("nft", "-f", "-", input=f"table ip damage {{\n{chain}\n}}\n")
    yield
    run_program("nft", "delete", "table", "ip", "damage")


def choose_node(generator, run):
    """Return the node of a worker, a shard's leader or any node."""
    nodes = run.cluster.nodes
    leader = run.find_leader(generator.randrange(4))
    return generator.choice(
        [generator.choice(nodes[: len(run.workers)]), leader, generator.choice(nodes)]
    )


def wait_for_detection(generator):
    # The range spans the detection of slow paths and of degraded nodes.
    time.sleep(generator.uniform(1, 6))


def end_round(run, network):
    network.limit_paths()
    network.heal_partitions()
    run.recover_space()


def run_slow_link_round(generator, run, network):
    node = choose_node(generator, run)
    run.inject_fault("partition", [node])
    set_link_rate(network, [node], generator.choice([200_000, 1_000_000, 5_000_000]))
    wait_for_detection(generator)
    if generator.random() < 0.3:
        run.inject_fault(generator.choice(["kill", "wipe", "freeze"]), [node])
        sleep_randomly(generator)
    set_link_rate(network, [node], LINK_RATE)
    end_round(run, network)


def run_lossy_link_round(generator, run, network):
    node = choose_node(generator, run)
    run.inject_fault("partition", [node])
    fields = generator.choice([["iifname"], ["oifname"], ["iifname", "oifname"]])
    with drop_packets(node, generator.choice([2, 10, 30]), fields):
        wait_for_detection(generator)
    end_round(run, network)


def run_damaged_packet_round(generator, run, network):
    run.record_stop("damaged_packets", run.cluster.nodes)
    with damage_packets(generator):
        wait_for_detection(generator)
    end_round(run, network)


def run_failing_relay_round(generator, run, network):
    """Slow or cut the paths between two racks, then fail the node that has relayed the most."""
    nodes = run.cluster.nodes
    first, second = (nodes[index::4] for index in generator.sample(range(4), 2))
    run.record_stop("slow_paths", first + second)
    initial_bytes = get_relayed_bytes(run)
    rate = generator.choice([0, 100_000, 1_000_000])
    network.limit_paths(*[(first, second, rate), (second, first, rate)][: generator.choice([1, 2])])
    wait_for_detection(generator)
    relayed_bytes = get_relayed_bytes(run)
    relay = max(
        nodes, key=lambda node: relayed_bytes.get(node.name, 0) - initial_bytes.get(node.name, 0)
    )
    if rate == 0:
        run.inject_fault("partition", first)
    kind = generator.choice(["freeze", "kill", "partition"])
    run.inject_fault(kind, [relay])
    if kind == "partition":
        network.isolate_nodes([relay])
    wait_for_detection(generator)
    end_round(run, network)


def run_assigner_round(generator, run, network):
    """Fail each shard's leader, which may run an assigner, or cut it from the members."""
    for shard_index in range(4):
        leader = run.find_leader(shard_index)
        kind = generator.choice(["freeze", "kill", "partition", "partition"])
        run.inject_fault(kind, [leader])
        if kind == "partition":
            members = [node for node in run.cluster.nodes[: len(run.workers)] if node != leader]
            directions = [([leader], members), (members, [leader])]
            for sources, destinations in generator.sample(directions, generator.choice([1, 2])):
                network.block_traffic(sources, destinations)
        time.sleep(generator.uniform(0.1, 4))
        end_round(run, network)


def get_relayed_bytes(run):
    return {node["name"]: node["relayed_bytes"] for node in run.cluster.get_status()["nodes"]}


def run_adapter_round(generator, run, network):
    node, adapter_index = choose_node(generator, run), generator.randrange(ADAPTER_COUNT)
    run.inject_fault("partition", [node])
    fail_adapter(node, adapter_index)
    wait_for_detection(generator)
    if generator.random() < 0.3:
        run.inject_fault("kill", [node])
        run.end_faults()
        sleep_randomly(generator)
    repair_adapter(node, adapter_index)
    end_round(run, network)

"""A short outage does not use up the attempts of `rostrum run`."""

import sys
import time

from harness import EXECUTABLE, make_environment, spawn_process
from network_faults import block_both_directions

OUTAGE_SECONDS = 15
STAGE = """
import os, sys, time
import rostrum

client = rostrum.connect(node=sys.argv[1])
step = int(os.environ.get("ROSTRUM_START_STEP", 0))
while not os.path.exists("stop"):
    step += 1
    client.put("snapshot/0", b"state", step=step)
    client.get("model", wait=True, timeout=300)
    time.sleep(0.1)
"""


def supervise_through_outage(create_cluster, shape_network, directory, cut_holder_count):
    cluster = create_cluster(6, ram="32MB")
    network = shape_network(cluster)
    cluster.start()
    client = cluster.connect()
    client.create_stream("snapshot", keep_steps=2)
    client.create_stream("model", keep_last=1)
    holders = cluster.get_holders(client.put("model", bytes(1_000_000)))
    cut_nodes = holders[:cut_holder_count]
    other_nodes = [node for node in cluster.nodes if node not in cut_nodes]
    stage_node = next(node for node in other_nodes if node not in holders)
    options = ["--stream=snapshot", "--name-count=1", f"--node={stage_node.name}"]
    command = [EXECUTABLE, "run", *options, "--", sys.executable, "-c", STAGE, stage_node.name]
    with network.enter_host(stage_node):
        supervisor = spawn_process(command, cwd=directory, env=make_environment(cluster.space))
    try:
        cluster.wait_until(lambda: client.get_run("snapshot").id > 0)
        client.get("snapshot/0", wait=True)
        block_both_directions(network, cut_nodes, other_nodes)
        time.sleep(OUTAGE_SECONDS)
        network.heal_partitions()
        time.sleep(5)
        (directory / "stop").touch()
        return supervisor.wait(60)
    finally:
        supervisor.kill()


def test_stage_outlasts_a_short_outage_of_two_hosts(create_cluster, shape_network, tmp_path):
    assert supervise_through_outage(create_cluster, shape_network, tmp_path, 2) == 0, (
        "rostrum run gave up during an outage of 15 s in which nothing was lost"
    )

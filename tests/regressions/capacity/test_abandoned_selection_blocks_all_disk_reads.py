"""A selection that is abandoned returns its buffers, so its holders still serve spilled chunks."""

import subprocess
import sys
import time

import numpy as np

from disk_faults import build_slow_disk_library
from harness import capture_error, make_environment, spawn_process

KILL_COUNT = 5
PLANE = np.s_[:, :, 7]
READER_SCRIPT = """
import rostrum
client = rostrum.connect(node={node!r})
print(flush=True)
while True:
    client.get("field/0", selection={selection!r})
"""


def put_spilled_field(cluster):
    """Return the two holders and the two other nodes. The array exceeds `--ram`."""
    info = cluster.connect("n0").put("field/0", np.random.default_rng(1).random((512, 256, 256)))
    holders = cluster.get_holders(info)
    return holders, [node for node in cluster.nodes if node not in holders]


def kill_readers(cluster, nodes, selection):
    """Start and kill readers on the hosts of `nodes`. A kill can fall between two requests."""
    environment = make_environment(cluster.space)
    for node in KILL_COUNT * nodes:
        command = [sys.executable, "-c", READER_SCRIPT.format(node=node.name, selection=selection)]
        with spawn_process(command, env=environment, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            time.sleep(0.3)
            process.kill()


def check_field_is_readable(cluster, node):
    error = capture_error(node.connect().get, "field/0", timeout=25)
    status = cluster.get_status()
    assert error is None, f"status has the problems {status['problems']} and {status['versions']}"


def check_node_failure_after_killed_readers(cluster, selection):
    holders, other_nodes = put_spilled_field(cluster)
    kill_readers(cluster, holders[:1], selection)
    cluster.wait_for_status(lambda status: status["survivable_failures"] == 1)
    holders[1].kill()
    check_field_is_readable(cluster, other_nodes[0])


def check_killed_readers(cluster, selection):
    holders, other_nodes = put_spilled_field(cluster)
    kill_readers(cluster, holders, selection)
    check_field_is_readable(cluster, other_nodes[0])


def test_version_survives_one_node_failure_after_killed_readers(start_cluster):
    check_node_failure_after_killed_readers(start_cluster(4, disk="2GB"), PLANE)


def test_version_is_readable_after_its_readers_are_killed(start_cluster):
    check_killed_readers(start_cluster(4, disk="2GB"), PLANE)


def test_version_is_readable_after_a_timeout(create_cluster):
    cluster = create_cluster(4, disk="2GB")
    library = build_slow_disk_library(cluster.directory)
    for node in cluster.nodes:
        node.command_prefix = ["env", f"LD_PRELOAD={library}", "SPILL_READ_RATE=100"]
    holders, other_nodes = put_spilled_field(cluster.start())
    for node in holders:
        capture_error(node.connect().get, "field/0", selection=PLANE, timeout=1)
    check_field_is_readable(cluster, other_nodes[0])

"""A get over TCP ends at its timeout although bytes of its 11 s chunk keep arriving."""

import os
import sys

import pytest

from harness import make_environment, run_program
from network_faults import remove_last_node
from transfer_loads import use_ethernet_packets

TIMEOUT = 1
MAX_SECONDS = TIMEOUT + 2 + 1 + 1  # Both documented margins, and 1 s for a busy machine.
READER_PROGRAM = f"""
import contextlib, time, rostrum
client = rostrum.connect(shared_memory=False)
start_time = time.monotonic()
with contextlib.suppress(rostrum.UnavailableError):
    client.get("snapshot", timeout={TIMEOUT})
print(time.monotonic() - start_time)
"""


def measure_get(create_cluster, shape_network, bytes_per_second):
    cluster = create_cluster(4, ram="200MB")
    network = shape_network(cluster)
    use_ethernet_packets(network, cluster.nodes)
    client_host = remove_last_node(cluster)
    network.connect(cluster.start().nodes[0]).put("snapshot", bytes(70_000_000))
    queue = f"root tbf rate {bytes_per_second}bps burst 4k limit 2m".split()
    run_program("tc", "qdisc", "replace", "dev", "host3", *queue)
    command = ["taskset", "-c", min(os.sched_getaffinity(0)), sys.executable, "-c", READER_PROGRAM]
    with network.enter_host(client_host):
        return float(run_program(*command, env=make_environment(cluster.space)).stdout)


@pytest.mark.tmpfs
def test_get_returns_by_its_timeout_on_a_slow_link(create_cluster, shape_network):
    assert measure_get(create_cluster, shape_network, 100_000) < MAX_SECONDS

"""Task queues and step readers through random faults of nodes, links and adapters.

pytest collects this file only by its path. fault_rounds.py describes the environment variables.
"""

import pytest

import link_faults
from adapters import add_adapters
from fault_rounds import CLUSTER_OPTIONS, DURATION, SEED, run_random_rounds, run_tolerated_round

pytestmark = pytest.mark.timeout(600 + 2 * DURATION)

ROUNDS = {
    "nodes": [run_tolerated_round],
    "assigners": [link_faults.run_assigner_round],
    "links": [link_faults.run_slow_link_round, link_faults.run_lossy_link_round],
    "damage": [link_faults.run_damaged_packet_round],
    "relays": [link_faults.run_failing_relay_round],
    "adapters": [link_faults.run_adapter_round],
}


@pytest.mark.parametrize("faults", ROUNDS)
def test_groups_and_steps_through_faults(create_cluster, shape_network, start_run, faults):
    cluster = create_cluster(**CLUSTER_OPTIONS | {"ram": "64MB"})
    network = shape_network(cluster, link_rate=link_faults.LINK_RATE)
    if faults == "adapters":
        add_adapters(network, cluster.nodes, link_faults.ADAPTER_COUNT, link_faults.LINK_RATE)
    run = start_run(cluster.start(), seed=SEED, call_rate=10, uses_queues_and_steps=True)
    run.start_workers(cluster.nodes[:3])
    run_random_rounds(ROUNDS[faults], run, network)
    records = run.finish_and_check()
    successes = {record.operation for record in records if record.result == "ok"}
    assert {"nack", "get_step", "get_many", "read_step", "ack_step"} <= successes

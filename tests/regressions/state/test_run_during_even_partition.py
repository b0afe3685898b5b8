"""A `begin_run` during a partition retires no step whose holders are only cut off."""

import contextlib
import itertools

import rostrum


def list_halves_with_every_quorum(cluster):
    status = cluster.get_status()
    groups = [set(group["voters"]) for group in [status["controller"], *status["shards"]]]
    halves = map(set, itertools.combinations([node.name for node in cluster.nodes], 3))
    return [
        half for half in halves if all(2 * len(voters & half) > len(voters) for voters in groups)
    ]


def test_partition_retires_no_complete_step(create_cluster, shape_network):
    cluster = create_cluster(6, rack_count=3, ram="16MB", shards=1, failure_timeout="2s")
    network = shape_network(cluster)
    clients = [network.connect(node) for node in cluster.start().nodes]
    run = clients[0].begin_run("field", name_count=1)
    halves = list_halves_with_every_quorum(cluster)
    previous_holders = set()
    for step in range(1, 100):
        info = clients[step % 6].put("field/0", bytes(100_000), step=step, run=run.id)
        holders = {replica.node for replica in info.replicas}
        candidates = [half for half in halves if half & previous_holders and not half & holders]
        if candidates:
            break
        previous_holders = holders

    survivor = cluster.get_node(min(candidates[0]))
    network.isolate_nodes([node for node in cluster.nodes if node.name not in candidates[0]])
    with network.enter_host(survivor):
        client = survivor.connect()
        with contextlib.suppress(rostrum.UnavailableError, rostrum.LostError):
            client.begin_run("field", name_count=1, timeout=15)
        network.heal_partitions()
        cluster.wait_for_status(lambda status: status["versions"]["lost"] == 0)
        assert client.begin_run("field", name_count=1, timeout=60).step == step

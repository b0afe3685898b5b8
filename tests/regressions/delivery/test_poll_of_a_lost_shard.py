"""A poll keeps raising LostError while the voter that has returned cannot restore its shard."""

import rostrum
from versions import list_voters


def is_lost(subscription):
    try:
        subscription.poll(timeout=0.2)
    except rostrum.LostError:
        return True
    return False


def test_lost_shard_is_never_idle(start_cluster):
    cluster = start_cluster(9, ram="16MB", shards=1, threads=1)
    controller, shard = list_voters(cluster.get_status())
    names = sorted(shard, key=lambda name: name in controller)[:3]
    voters = list(map(cluster.get_node, names))
    client = next(node for node in cluster.nodes if node not in voters).connect()
    subscription = client.subscribe("data/*")
    for node in voters:
        node.kill()
    cluster.wait_until(lambda: is_lost(subscription))
    for node in voters:
        node.wait_for_state("dead")
    voters[0].restart(wait=False)
    assert all(is_lost(subscription) for _ in range(25))

"""A poll while a shard is lost keeps the pending rollback event."""

import contextlib
import time

import rostrum
from events import describe_events
from run_steps import put_step
from versions import list_voters


def test_rollback_event_survives_a_lost_shard(start_cluster):
    cluster = start_cluster(9, shards=2, failure_timeout="2s")
    controller, shard, *others = list_voters(cluster.get_status())
    names = sorted(shard, key=lambda name: sum(name in voters for voters in [controller, *others]))
    paused_nodes = [cluster.get_node(name) for name in names[: len(shard) // 2 + 1]]
    client = next(node for node in cluster.nodes if node not in paused_nodes).connect()
    subscription = client.subscribe("field/*")
    run = client.begin_run("field", name_count=2)
    put_step(client, 10, run=run.id)
    put_step(client, 20, ranks=[0], run=run.id)
    assert all(subscription.poll(60) for _ in range(3))
    run = client.begin_run("field", name_count=2)
    time.sleep(1)  # The consumer is busy, and its node has received the rollback.

    def is_shard_lost():
        try:
            list(client.list("field/*", timeout=2))
        except rostrum.Error as error:
            return isinstance(error, rostrum.LostError)
        return False

    for node in paused_nodes:
        node.freeze()
    cluster.wait_until(is_shard_lost, description="the shard to be lost")
    time.sleep(4)
    events = []

    def poll_event():
        with contextlib.suppress(rostrum.LostError):
            events.extend(filter(None, [subscription.poll(1)]))
        return sum(event.kind == "data" for event in events) == 2

    poll_event()
    for node in paused_nodes:
        node.resume()
    for node in paused_nodes:
        node.wait_for_state("up")
    cluster.wait_until(lambda: not is_shard_lost(), description="the shard to return")
    put_step(client, 20, run=run.id)
    cluster.wait_until(poll_event)
    kinds = [event.kind for event in events]
    assert kinds == ["rollback", "data", "data"], describe_events(events)

"""A step can complete after another member has consumed a name that the first one held back."""

import time

RANK_COUNT = 64


def consume_events(subscription):
    while event := subscription.poll(1):
        event.ack()


def test_leaders_survive_a_late_rank(start_cluster):
    cluster = start_cluster(5)
    status = cluster.get_status()
    leaders = {shard["leader"] for shard in status["shards"]}
    member_node = next(node for node in cluster.nodes if node.name not in leaders)
    client, other_client = member_node.connect(), cluster.connect(min(leaders))
    for index in range(40):
        other_client.put(f"unrelated/{index}", b"acknowledged")
    client.create_stream("snapshot", min_age=2)
    run = client.begin_run("snapshot", RANK_COUNT)
    first = client.subscribe(["snapshot/*", "log/*"], group="analysis", complete_steps=True)
    second = other_client.subscribe("snapshot/*", group="analysis", complete_steps=True)
    for rank in range(1, RANK_COUNT):
        client.put(f"snapshot/{rank}", b"data", step=1, run=run.id)
    cluster.wait_until(lambda: not list(client.list("snapshot/*")))

    member_node.freeze()
    time.sleep(1)
    member_node.resume()
    consume_events(second)
    consume_events(first)
    for _ in range(300):  # The backlog of the first member.
        for index in range(4):
            client.put_async(f"log/{index}", b"line")
    client.flush()
    client.put_async("snapshot/0", b"data", step=1, run=run.id)
    time.sleep(3)

    exit_codes = {
        node.name: node.wait_for_exit() for node in cluster.nodes if not node.is_running()
    }
    assert not exit_codes, f"nodes have crashed: {exit_codes}"
    for index in range(40):
        assert bytes(client.get(f"unrelated/{index}").data) == b"acknowledged"

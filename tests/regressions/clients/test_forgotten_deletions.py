"""More deletions of other streams than the space remembers do not affect an undeclared stream."""

import concurrent.futures

import pytest

import rostrum
from torch_programs import run_script, run_torch_script

DELETION_COUNT = 1030


def poll_after_deletions_and_failover(cluster, subscriptions):
    client = cluster.connect("n1")
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(client.delete_stream, (f"other{index}" for index in range(DELETION_COUNT))))
    cluster.get_node("n0").kill()
    client.put("field/0", b"new")
    return [subscription.poll(60).version for subscription in subscriptions]


def test_unpolled_subscription_changes_its_node(start_cluster):
    cluster = start_cluster(4)
    client = cluster.connect("n0")
    client.put("field/0", b"old")
    subscriptions = [client.subscribe("field/*"), client.subscribe("field/0", group="analysis")]
    assert subscriptions[0].poll().version == 1
    assert poll_after_deletions_and_failover(cluster, subscriptions) == [2, 1]


def test_subscription_does_not_continue_in_the_successor(start_cluster):
    cluster = start_cluster(4)
    client = cluster.connect("n0")
    client.put("field/0", b"old")
    subscription = client.subscribe("field/*")
    assert subscription.poll().version == 1
    client.delete_stream("field")
    client.put("field/0", b"successor")
    with pytest.raises(rostrum.InvalidArgumentError, match="subscribe again"):
        poll_after_deletions_and_failover(cluster, [subscription])


@pytest.mark.xfail(
    reason="no name shows that the stream has not been deleted",
    raises=rostrum.InvalidArgumentError,
    strict=True,
)
def test_unpolled_subscription_to_an_empty_stream_changes_its_node(start_cluster):
    cluster = start_cluster(4)
    subscription = cluster.connect("n0").subscribe("field/*")
    assert poll_after_deletions_and_failover(cluster, [subscription]) == [1]


def test_forked_child_continues_a_polled_subscription(start_cluster):
    script = f"""
import os
from concurrent.futures import ThreadPoolExecutor
import rostrum

client = rostrum.connect()
subscription = client.subscribe("field/*")
with ThreadPoolExecutor(8) as pool:
    list(pool.map(client.delete_stream, map("other{{}}".format, range({DELETION_COUNT}))))
client.put("field/0", b"first")
subscription.poll()
client.put("field/0", b"second")
if os.fork() == 0:
    os._exit(subscription.poll().version)
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
    assert run_script(start_cluster(3), script) == 2


def test_dataset_skips_no_assigned_sample(start_cluster):
    script = f"""
from concurrent.futures import ThreadPoolExecutor

for step in range(3):
    client.put("field/0", b"sample", step=step)
dataset = StreamDataset(client, "field/*", "training", get_step)
batches = iter(dataset.load_batches(1, idle_timeout=0))
first_batch = next(batches)
with ThreadPoolExecutor(8) as pool:
    list(pool.map(client.delete_stream, map("other{{}}".format, range({DELETION_COUNT}))))
print(json.dumps([int(batch) for _, batch in (first_batch, *batches)]))
"""
    assert run_torch_script(start_cluster(3), script) == [0, 1, 2]

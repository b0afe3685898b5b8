"""A put whose last few chunks stall is never hedged beside other traffic, and fails at its timeout.

A stalled fetch (test_transfer_stalls_forever_in_its_last_chunks.py) meets the same lack of a hedge.

Trigger: twelve other puts keep the link of the consumer's node busy, as in a burst. The path from
one producer to that node starts to drop large packets when its put lacks a few chunks. Other
nodes are idle, and one of them could take the whole object in two seconds.

Cause: nothing recognizes a stall of more than two chunks while the receiver has other traffic.
- PutPlanner::GetRemainingSeconds (src/node/put/put_plan.cc) uses `stall_time` only for the last two
  chunks. Otherwise it divides by `max_rate`, which is the mean rate since the start, because
  TransferMeter::RecordSample restarts the recent window whenever the link is full. So the target
  seems about to finish, and is not late even at the deadline.
- PutTarget::RecordProgress counts the other transfers' bytes as progress (`has_queue_advanced`).
- ReplicaReceiver::FetchChunks retries a consumer's fetch silently, and DetourSet takes no detour
  while eight transfers share the link.
"""

import pytest

from transfer_loads import consume_events, match_path, measure_call, replace_rules, run_producers

MIB = 1024 * 1024
OBJECT_BYTES = 200 * MIB
PASSED_BYTES = 197 * MIB  # Of packets, which have headers.
OTHER_OBJECT_BYTES = 4 * MIB
OTHER_PRODUCER_COUNT = 12
TIMEOUT = 30


def run_put(create_cluster, shape_network, has_fault, other_producer_count):
    cluster = create_cluster(7, ram="500MB", disk="1GB", shards=1)
    network = shape_network(cluster, link_rate="100MB")
    producer_node, *other_nodes, _, _, consumer_node = cluster.start().nodes
    producer = network.connect(producer_node)
    producer.create_stream("snapshot", until_consumed=["analysis"])
    subscription = network.connect(consumer_node).subscribe("snapshot/*", group="analysis")
    with consume_events(network, consumer_node, subscription):
        producer.put("snapshot/0", bytes(8 * MIB))
        with run_producers(network, other_nodes, other_producer_count, OTHER_OBJECT_BYTES):
            if has_fault:
                path = match_path(producer_node, consumer_node)
                replace_rules(f"{path} meta length > 1500 quota over {PASSED_BYTES} bytes drop")
            payload = bytes(OBJECT_BYTES)
            with network.enter_host(producer_node):
                return measure_call(producer.put, "snapshot/0", payload, timeout=TIMEOUT)[1]


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_put_is_hedged_when_its_last_chunks_stall(create_cluster, shape_network):
    error = run_put(create_cluster, shape_network, True, OTHER_PRODUCER_COUNT)
    assert error is None, "one faulty path has failed a put, although other nodes were idle"

"""Acknowledging held events after a resumption takes linear time on the node."""

import os
import random
from pathlib import Path

from consumer_groups import GROUP, PATTERN, show_group, start_queue_cluster, wait_for_member_counts

EVENT_COUNT = 60_000
MAX_CPU_SECONDS = 2.5  # Without a resumption, it takes about 0.3 s.


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_node_cpu_seconds(start_cluster, evicts_member):
    cluster = start_queue_cluster(start_cluster, ram="256MB", disk="1GB")
    client, node = cluster.connect("n0"), cluster.get_node("n0")
    for index in range(EVENT_COUNT):
        client.put_async(f"task/{index}", b"")
    client.flush()
    with client.subscribe(PATTERN, group=GROUP) as subscription:
        events = [subscription.poll(30) for _ in range(EVENT_COUNT)]
        if evicts_member:
            cluster.run_cli("group", "evict", GROUP, show_group(cluster)["members"][0]["member"])
        assert subscription.poll(3) is None
        wait_for_member_counts(cluster, "unacknowledged", [EVENT_COUNT])
        random.shuffle(events)
        start_seconds = read_cpu_seconds(node.pid)
        client.ack_many(events)
        assert subscription.poll(1) is None
        return read_cpu_seconds(node.pid) - start_seconds


def test_acks_take_linear_time_after_a_resumption(start_cluster):
    assert measure_node_cpu_seconds(start_cluster, evicts_member=True) < MAX_CPU_SECONDS

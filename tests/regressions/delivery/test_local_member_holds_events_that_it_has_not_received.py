"""A member with a plain loop takes no further events while its downloads are only slow."""

import os

import pytest

from consumer_groups import GROUP, PATTERN, show_group
from network_faults import set_link_rate

NAME_COUNT = 16


@pytest.mark.tmpfs
def test_slow_downloads_leave_the_other_events_in_the_queue(create_cluster, shape_network):
    # A download counts as stalled after a tenth of the timeout.
    cluster = create_cluster(4, ram="128MB", failure_timeout="40s")
    member_node, *holders = cluster.nodes
    member_node.options["ram"] = "16MB"
    network = shape_network(cluster)
    cluster.start()
    producer = network.connect(holders[0])
    producer.create_stream("task", until_consumed=[GROUP])
    for index in range(NAME_COUNT):
        producer.put(f"task/{index}", os.urandom(8_000_000))
    set_link_rate(network, [member_node], 4_000_000)

    with network.connect(member_node).subscribe(PATTERN, group=GROUP) as subscription:
        for _ in range(3):
            event = subscription.poll(120)
            [member] = show_group(cluster)["members"]
            assert member["unacknowledged"] <= 3, member
            event.ack()

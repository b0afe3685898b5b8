"""Polls with a short timeout never deliver a step whose listing is slow.

Each poll lists the step's versions from the start, and discards the partial listing at its
`listing_deadline_` (src/node/steps/step_poll.cc). Here the listing crosses a slow link.
"""

import time

import pytest

from network_faults import set_link_rate

pytestmark = pytest.mark.tmpfs

NAME_COUNT = 400
ATTRIBUTES = {"text": "x" * 10_000}
LINK_BYTES_PER_SECOND = 1_000_000  # The listing takes about 4 s.


@pytest.mark.xfail(reason="each poll lists the step from the start", raises=AssertionError)
def test_short_polls_deliver_a_slowly_listed_step(create_cluster, shape_network):
    cluster = create_cluster(3, shards=1)
    network = shape_network(cluster)
    cluster.start()
    leader_name = cluster.get_status()["shards"][0]["leader"]
    node = next(node for node in cluster.nodes if node.name != leader_name)
    client = network.connect(node)
    run = client.begin_run("field", NAME_COUNT)
    for rank in range(NAME_COUNT):
        client.put_async(f"field/{rank}", b"x", step=1, run=run.id, attrs=ATTRIBUTES)
    client.flush()
    client.get_step("field", 1, wait=True)
    set_link_rate(network, [node], LINK_BYTES_PER_SECOND)

    with client.subscribe_steps("field") as subscription:
        deadline = time.monotonic() + 12
        while subscription.poll(timeout=0.1) is None:
            assert time.monotonic() < deadline, "12 s of polls have not delivered the step"

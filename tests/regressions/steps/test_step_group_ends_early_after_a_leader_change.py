"""A group's step subscription does not end during a new leader's grace period."""

import numpy as np
import pytest

STEP_COUNT = 10


def consume_closed_stream(cluster, fault, holds_previous_step):
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    client = cluster.connect(next(node.name for node in cluster.nodes if node is not leader))
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", 1).id
    for number in range(STEP_COUNT):
        client.put("field/0", np.array([number]), step=number, run=run)
    client.close_stream("field")

    numbers, held_steps = [], []
    with client.subscribe_steps("field", "analysis") as subscription:
        for step in subscription:
            numbers.append(int(step.read()[0]))
            held_steps.append(step)
            while len(held_steps) > int(holds_previous_step):
                held_steps.pop(0).ack()
            if step.step == 3 and fault == "kill":
                leader.kill()
            elif step.step == 3 and fault == "drain":
                cluster.run_cli("drain", leader.name)
    return numbers


@pytest.mark.parametrize("fault", ["kill", "drain"])
def test_only_member_receives_every_step(start_cluster, fault):
    numbers = consume_closed_stream(start_cluster(4, shards=1), fault, holds_previous_step=True)
    assert numbers == list(range(STEP_COUNT)), "the subscription ended before its last step"

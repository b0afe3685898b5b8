"""`Step.ack` must not retire a version that a reader found lost, and whose holder has returned."""

import numpy as np
import pytest

import rostrum
from harness import capture_error

pytestmark = pytest.mark.tmpfs

# By group: the reader's argument of subscribe_steps, and a call that needs the lost version.
EARLY_READERS = {
    "shared_read": (None, lambda step: step.read()),
    "shared_get": (None, lambda step: step.get("field/0")),
    "collective_read": ((0, 1), lambda step: step.read()),
}


def test_returned_version_stays_until_it_is_read(start_cluster):
    cluster = start_cluster(5)
    client = cluster.connect("n4")
    groups = [*EARLY_READERS, "late_collective", "repeated_read"]
    client.create_stream("field", until_consumed=groups, tolerated_failures=0)
    info = cluster.connect("n0").put("field/0", np.ones(9), step=1)
    [holder] = cluster.get_holders(info)
    client = cluster.connect(next(node.name for node in cluster.nodes if node is not holder))
    subscriptions = []

    def receive_step(group, reader=None):
        subscriptions.append(client.subscribe_steps("field", group, reader=reader, name_count=1))
        return subscriptions[-1].poll(60)

    steps = {group: receive_step(group, reader) for group, (reader, _) in EARLY_READERS.items()}
    steps["repeated_read"] = receive_step("repeated_read")
    assert steps["repeated_read"].arrays[""].shape == (9,)  # It reads the header before the loss.
    # This reader completes the step, and is not the one that finds the version lost.
    last_reader_step = receive_step("late_collective", (1, 2))
    holder.terminate()
    for group, (_, read_version) in EARLY_READERS.items():
        with pytest.raises(rostrum.LostError):
            read_version(steps[group])
    with pytest.raises(rostrum.LostError):
        steps["repeated_read"].read()
    steps["late_collective"] = receive_step("late_collective", (0, 2))

    holder.start()
    cluster.wait_until(lambda: not capture_error(steps["repeated_read"].read))
    for step in [*steps.values(), last_reader_step]:
        step.ack()

    backlogs = {group: client.list_unacknowledged("field/*", group).ranges for group in groups}
    expected_backlogs = {group: [("field/0", range(1, 2))] for group in groups}
    assert backlogs == expected_backlogs | {"repeated_read": []}
    assert client.get("field/0").data.tolist() == [1] * 9

"""A collective reader's `ack` consumes only the versions that every reader has received."""

import numpy as np
import pytest

from harness import capture_error

CASES = pytest.mark.parametrize(
    ("late_name", "has_run"),
    [("field/2", True), ("field/2", False), ("field/0", False)],
    ids=["excess_name_in_a_run", "excess_name", "repeated_step"],
)


def check_late_version_is_retained(client, stream, late_name, has_run, readers):
    client.create_stream(stream, until_consumed=["analysis"])
    run = client.begin_run(stream, 2).id if has_run else None
    for rank in range(2):
        client.put(f"{stream}/{rank}", np.array([rank]), step=1, run=run)
    subscriptions = [
        client.subscribe_steps(stream, "analysis", reader=reader, name_count=2)
        for reader in readers
    ]
    steps = [subscription.poll() for subscription in subscriptions]
    assert all(step.read().tolist() == [0, 1] for step in steps)
    late = client.put(late_name.replace("field", stream), np.array([99]), step=1, run=run)
    for step in steps:
        step.ack()
    error = capture_error(client.get, late.name, late.version)
    assert error is None, "an acknowledged version retired, although no reader had received it"


@CASES
def test_ack_consumes_only_the_delivered_versions(shared_cluster, stream, late_name, has_run):
    client = shared_cluster.connect()
    check_late_version_is_retained(client, stream, late_name, has_run, [(0, 2), (1, 2)])


def test_readers_of_different_versions_consume_nothing_until_they_restart(shared_cluster, stream):
    client = shared_cluster.connect()
    client.create_stream(stream, until_consumed=["analysis"])
    for expected_count, rank in [(1, 0), (2, 1), (0, 0)]:
        if expected_count > 0:
            client.put(f"{stream}/{rank}", np.zeros(1), step=1)
        with client.subscribe_steps(stream, "analysis", reader=(rank, 2), name_count=1) as steps:
            steps.poll().ack()
        assert len(list(client.list_versions(f"{stream}/*"))) == expected_count

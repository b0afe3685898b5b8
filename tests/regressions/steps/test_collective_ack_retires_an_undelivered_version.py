"""A collective reader's `step.ack()` retires a version that no reader has received.

Trigger: no fault. A version joins a step between its delivery and the last reader's `ack`. Either
its name is beyond `name_count`, which "can still add to the steps that completed without them"
(docs/runs.md), or its name puts the step again, with corrected data.

Cause: ReportReaderRequest carries only the step's number and generation.
StepHandlers::ReportReader (src/node/steps/step_handlers.cc) looks the step up again after the last
reader's report, and acknowledges every version that it has then.
"""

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


@pytest.mark.xfail(strict=False)
@CASES
def test_ack_consumes_only_the_delivered_versions(shared_cluster, stream, late_name, has_run):
    client = shared_cluster.connect()
    check_late_version_is_retained(client, stream, late_name, has_run, [(0, 2), (1, 2)])

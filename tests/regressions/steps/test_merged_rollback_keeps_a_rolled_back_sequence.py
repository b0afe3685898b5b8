"""A put whose first attempt was rolled back raises `AlreadyExistsError`, so its data is dropped.

Trigger: a name's version retires and is rolled back. Before that name's next put, the stream has
over 1,024 further rollbacks with the same pattern and a higher step. There is no fault.

Cause: a rollback reaches a name's history only at its next put. RunTable::AppendRollback merges the
oldest rollbacks, and RunTable::GetRollbackStep (src/directory/runs/state/run_table.cc) skips the
merged one, without marking the name's older sequences as too old to check.
"""

import contextlib

import pytest

import rostrum


def check_sequence_is_forgotten(start_cluster, later_rollback_count):
    client = start_cluster(3).connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    client.put("field/summary", b"abandoned", step=10, sequence=10)
    client.ack("field/summary", 1, "analysis")
    client.retire_after_step("field/*", 5)
    for step in range(11, 11 + later_rollback_count):  # A solver that rejects each step once.
        client.retire_after_step("field/*", step)

    with contextlib.suppress(rostrum.StaleSequenceError):
        try:
            client.put("field/summary", b"repeated", step=10, sequence=10)
        except rostrum.AlreadyExistsError as error:
            pytest.fail(f"a sequence that was rolled back counts as committed: {error}")


@pytest.mark.xfail(strict=False)
@pytest.mark.tmpfs
def test_rolled_back_sequence_does_not_count_as_committed(start_cluster):
    check_sequence_is_forgotten(start_cluster, later_rollback_count=1100)

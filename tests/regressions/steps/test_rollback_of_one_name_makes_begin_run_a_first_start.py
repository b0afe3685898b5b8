"""`begin_run` reports a first start, and retires unconsumed versions of complete steps.

Trigger: one of the run's names equals its stream, as "field" beside "field/0", and
`retire_after_step` rolls back only that name to before its first step. There is no fault.

Cause: RunCoordinator::DecideRollback (src/directory/runs/leader/run_coordinator.cc) resets
`oldest_complete_step` for each pattern in MakeStreamPatterns, also for the one that matches a
single name. CheckFirstStart then finds no evidence of progress.
"""

import contextlib

import pytest

import rostrum


def check_other_names_are_kept(start_cluster, index_name):
    client = start_cluster(3).connect("n0")
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count=3)
    for step in (1, 2, 3):
        for name in (index_name, "field/0", "field/1"):
            client.put(name, b"state", step=step, run=run.id)
    with client.subscribe("field/0", complete_steps=True) as subscription:
        assert [subscription.poll(30).object.step for _ in range(3)] == [1, 2, 3]

    client.retire_after_step(index_name, 0)
    with contextlib.suppress(rostrum.RetiredError):
        client.begin_run("field", name_count=3)
    versions = [(info.name, info.version) for info in client.list_versions("field/*")]
    assert len(versions) == 6, "begin_run has retired unconsumed versions as at a first start"


@pytest.mark.xfail(strict=False)
def test_begin_run_retires_nothing(start_cluster):
    check_other_names_are_kept(start_cluster, "field")

"""The rule for versions that retire beside step subscriptions."""

import pytest

from history_builder import History
from history_checker import Rule

VIOLATION = {Rule.UNCONSUMED_RETIREMENT}


def put_steps(name_counts):
    """Return a history in which `name_counts[i]` of two names have put step i + 1."""
    history = History()
    for step, name_count in enumerate(name_counts, start=1):
        for rank in range(name_count):
            details = {"run": 1, "name_count": 2}
            history.add("put_step", name=f"s/{rank}", step=step, version=step, details=details)
    return history


def acknowledge_step(history, step, group, rank=None, run=1):
    history.add(
        "consume_step", name="s", group=group, step=step, details={"run": run, "rank": rank}
    )


def check_retirement(history, retired_step, **reader_counts):
    puts = [record for record in history.records if record.operation == "put_step"]
    versions = [[put.name, put.version] for put in puts if put.step != retired_step]
    details = {"versions": versions, "reader_counts": reader_counts}
    history.add("list_step_versions", name="s", details=details)
    violations = history.check()
    history.records.pop()
    return violations


def test_every_reader_of_every_group_must_acknowledge():
    history = put_steps([2])
    assert not check_retirement(history, None, shared=1, collective=2)
    for arguments in [("shared",), ("collective", 0), ("collective", 1, 2), ("collective", 1)]:
        assert check_retirement(history, 1, shared=1, collective=2) == VIOLATION
        acknowledge_step(history, 1, *arguments)
    assert not check_retirement(history, 1, shared=1, collective=2)


@pytest.mark.parametrize(
    ("name_counts", "kind", "expected"),
    [
        ([1, 2], "incomplete", set()),
        ([1, 2], None, VIOLATION),
        ([1, 1], "incomplete", VIOLATION),
        ([2, 2], "incomplete", VIOLATION),
        ([2, 2], "retired", VIOLATION),
    ],
)
def test_only_a_reported_incomplete_step_below_a_complete_one_retires(name_counts, kind, expected):
    history = put_steps(name_counts)
    if kind:
        history.add("skip_step", name="s", group="shared", step=1, kind=kind)
    assert check_retirement(history, 1, shared=1) == expected


@pytest.mark.parametrize(
    ("run", "step", "expected"),
    [(1, 1, set()), (1, None, set()), (1, 2, VIOLATION), (0, 1, VIOLATION)],
)
def test_rollback_retires_only_the_higher_steps_of_its_runs(run, step, expected):
    history = put_steps([2, 2])
    history.add("abandon_steps", name="s", details={"run": run, "step": step})
    assert check_retirement(history, 2, shared=1) == expected

"""The rules for sequences through rollbacks, and for histories with a `rostrum recover`."""

import pytest

from history_builder import History
from history_checker import Rule


def put_sequence(history, version, **fields):
    details = {"sequence": 1, "has_sequence": False}
    return history.put(version, step=10, tag=len(history.records), details=details, **fields)


@pytest.mark.parametrize(
    ("kept_step", "result", "rules"),
    [
        (0, "ok", set()),
        (10, "ok", {Rule.DUPLICATE_COMMIT}),
        (0, "already_exists", {Rule.WRONG_SEQUENCE_ERROR}),
        (10, "already_exists", set()),
        (10, "stale_sequence", {Rule.WRONG_SEQUENCE_ERROR}),
    ],
)
def test_sequence_commits_again_exactly_after_its_rollback(kept_step, result, rules):
    history = History()
    put_sequence(history, 1)
    history.add("retire_after_step", name="s/*", step=kept_step)
    put_sequence(history, 2, result=result)
    assert history.check() == rules


@pytest.mark.parametrize(("process", "rules"), [("put", {Rule.EARLY_RETIREMENT}), ("other", set())])
def test_retired_version_of_a_rolled_back_step_does_not_count_for_keep_last(process, rules):
    history = History(2, keep_last=2)
    history.add("retire", version=2)
    history.add("retire_after_step", name="s/*", step=1, process=process)
    history.put(3)
    history.fail_get("retired", version=1)
    assert history.check() == rules


def test_recovery_reports_a_forgotten_version_as_lost():
    history = History(2)
    history.add("accept_loss", name="")
    read = history.fail_get("lost", version=2)
    assert not history.check()
    read.result = "not_found"
    history.get(1)
    history.put(2, step=3)
    expected = {Rule.VERSION_MISSING, Rule.STALE_LATEST, Rule.VERSION_CHANGED, Rule.COMMIT_ORDER}
    assert history.check() == expected


@pytest.mark.parametrize("has_lost_event", [False, True])
def test_subscription_covers_the_versions_that_a_recovery_forgot(has_lost_event):
    history = History(2)
    history.add("accept_loss", name="")
    call = history.subscribe()
    history.poll(call, 1)
    if has_lost_event:
        history.poll(call, 2, "lost", last_version=2**40)
    history.end(call)
    assert history.check() == (set() if has_lost_event else {Rule.EVENT_GAP})


@pytest.mark.parametrize("group", ["", "g"])
def test_only_the_first_event_of_a_member_after_a_recovery_can_go_back(group):
    history = History(2)
    call = history.subscribe(group)
    history.poll(call, 1)
    history.poll(call, 2)
    history.add("accept_loss", name="")
    history.poll(call, 2, "lost", last_version=2**40)
    assert history.check() == (set() if group else {Rule.EVENT_ORDER})
    history.poll(call, 1, "lost", last_version=2**40)
    assert history.check() == {Rule.EVENT_ORDER}


def test_recovery_repeats_neither_a_run_nor_a_first_start():
    history = History()
    history.add("begin_run", name="s", details={"name_count": 1, "run": 1, "step": None})
    history.put(1, details={"run": 1})
    history.add("accept_loss", name="")
    call = history.add("begin_run", name="s", details={"name_count": 1, "run": 2**40, "step": 1})
    assert not history.check()
    call.details |= {"run": 1, "step": None}
    assert history.check() == {Rule.RUN_ORDER, Rule.WRONG_RESUME_STEP}

"""The rules for runs, rollback events and complete_steps."""

import pytest

from history_builder import History
from history_checker import Rule


def begin_run(history, run, step):
    return history.add("begin_run", name="s", details={"name_count": 2, "run": run, "step": step})


def create_first_run():
    """Step 1 is complete, and step 2 has only the name s/a."""
    history = History(keep_steps=1)
    begin_run(history, 1, None)
    for name, version in [("s/a", 1), ("s/b", 1), ("s/a", 2)]:
        history.put(version, name=name, details={"run": 1})
    return history


@pytest.mark.parametrize(
    ("run", "step", "rules"),
    [
        (2, 1, set()),
        (1, None, {Rule.RUN_ORDER}),
        (2, 2, {Rule.WRONG_RESUME_STEP}),
        (2, None, {Rule.WRONG_RESUME_STEP}),
    ],
)
def test_result_of_begin_run(run, step, rules):
    history = create_first_run()
    begin_run(history, run, step)
    assert history.check() == rules


@pytest.mark.parametrize("has_next_run", [False, True])
@pytest.mark.parametrize("result", ["ok", "fenced"])
def test_put_is_fenced_exactly_after_the_next_run(has_next_run, result):
    history = create_first_run()
    if has_next_run:
        begin_run(history, 2, 1)
    history.put(3, result=result, details={"run": 1})
    assert history.check() == (
        set() if has_next_run == (result == "fenced") else {Rule.WRONG_FENCE}
    )


@pytest.mark.parametrize(
    ("events", "is_valid"),
    [
        (["old", "rollback", "new"], True),
        (["rollback", "retired", "new"], True),
        (["old", "new", "rollback"], False),
        (["rollback", "old", "new"], False),
        (["old", "rollback", "rollback"], False),
    ],
)
def test_order_of_the_rollback_event(events, is_valid):
    history = create_first_run()
    call = history.subscribe()
    begin_run(history, 2, 1)
    history.put(3, details={"run": 2})
    history.poll(call, 1, details={"run": 1})
    fields = {
        "old": {"version": 2, "details": {"run": 1}},
        "retired": {"version": 2, "kind": "retired"},
        "new": {"version": 3, "details": {"run": 2}},
        "rollback": {"version": 0, "kind": "rollback", "name": "s", "details": {"step": 1}},
    }
    for event in events:
        history.poll(call, **fields[event])
    assert history.check() == (set() if is_valid else {Rule.ROLLBACK_ORDER})


@pytest.mark.parametrize(
    ("kinds", "is_valid"),
    [(["data", "incomplete"], True), (["data", "data"], False), (["incomplete"], False)],
)
def test_complete_steps(kinds, is_valid):
    history = create_first_run()
    call = history.subscribe()
    call.details["complete_steps"] = True
    for version, kind in enumerate(kinds, start=1):
        history.poll(call, version, kind, details={"run": 1})
    assert history.check() == (set() if is_valid else {Rule.ABANDONED_STEP})


def test_rolled_back_version_counts_neither_for_keep_last_nor_in_a_listing():
    history = History(2, keep_last=2)
    rollback = history.add("retire_after_step", name="s/*", step=1)
    entry = {"name": "s/a", "version": 1, "step": 1, "size": 8, "checksum": 101}
    history.add("list", name="s/*", details={"entries": [entry]})
    history.put(3)
    history.get(1, details={"version": 1})
    assert not history.check()
    rollback.step = 2
    assert history.check() == {Rule.STALE_LATEST, Rule.LATE_RETIREMENT}


@pytest.mark.parametrize(("step", "rules"), [(1, {Rule.WRONG_LISTING}), (0, set())])
def test_listing_omits_a_name_only_if_all_its_versions_are_rolled_back(step, rules):
    history = History(2)
    history.add("retire_after_step", name="s/*", step=step)
    history.add("list", name="s/*", details={"entries": []})
    assert history.check() == rules


def test_keep_last_that_counts_a_rolled_back_version_retires_early():
    history = History(2, keep_last=2)
    rollback = history.add("retire_after_step", name="s/*", step=1)
    history.put(3)
    history.fail_get("retired", version=1)
    assert history.check() == {Rule.EARLY_RETIREMENT}
    rollback.result = "unavailable"
    assert not history.check()


@pytest.mark.parametrize("has_complete_step", [False, True])
def test_begin_run_fails_only_without_a_readable_step(has_complete_step):
    history = create_first_run()
    if not has_complete_step:
        history.add("retire", version=1)
    history.add("begin_run", name="s", result="retired", details={"name_count": 2})
    assert history.check() == ({Rule.WRONG_RESUME_STEP} if has_complete_step else set())

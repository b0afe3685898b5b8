"""The rules for repeated steps, retire_after_step, find_complete_step and list."""

import pytest

from history_builder import History
from history_checker import Rule


def create_two_names(**policy):
    """Return a history in which s/a has the steps 1 to 3, and s/b the steps 1 and 2."""
    history = History(3, **policy)
    for version in (1, 2):
        history.put(version, name="s/b")
    return history


def find_complete_step(history, step, name_count=2):
    details = {"step": step, "name_count": name_count}
    return history.add("find_complete_step", name="s/*", details=details)


def list_names(history, versions, pattern="s/*"):
    entries = [
        {"name": name, "version": version, "step": version, "size": 8, "checksum": 100 + version}
        for name, version in versions
    ]
    return history.add("list", name=pattern, details={"entries": entries})


def test_repeated_step_selects_its_highest_version():
    history = History(1)
    history.put(2, step=1, tag=1)
    history.get(2, step=1, tag=1, details={"step": 1})
    assert not history.check()
    history.get(1, details={"step": 1})
    assert history.check() == {Rule.WRONG_VERSION}


@pytest.mark.parametrize("result", ["ok", "unavailable"])
@pytest.mark.parametrize(
    ("pattern", "version", "is_allowed"),
    [("s/*", 2, True), ("s/a", 2, True), ("s/b*", 2, False), ("s/*", 1, False), ("s/*", 3, False)],
)
def test_rollback_retires_only_existing_higher_steps(result, pattern, version, is_allowed):
    history = History(2)
    history.add("retire_after_step", name=pattern, step=1, result=result)
    history.put(3, step=2, tag=1)
    history.fail_get("retired", version=version)
    assert history.check() == (set() if is_allowed else {Rule.EARLY_RETIREMENT})


def test_rollback_leaves_a_higher_step():
    history = History(2)
    rollback = history.add("retire_after_step", name="s/*", step=1)
    history.get(1, details={"version": 1})
    assert not history.check()
    history.get(2)
    assert history.check() == {Rule.RETIREMENT_UNDONE}
    rollback.result = "unavailable"
    assert not history.check()


@pytest.mark.parametrize(
    ("step", "name_count", "rules"),
    [
        (2, 2, set()),
        (3, 1, set()),
        (None, 3, set()),
        (3, 2, {Rule.INCOMPLETE_STEP}),
        (1, 2, {Rule.STALE_STEP}),
        (None, 2, {Rule.STALE_STEP}),
    ],
)
def test_complete_step(step, name_count, rules):
    history = create_two_names()
    find_complete_step(history, step, name_count)
    assert history.check() == rules


def test_two_versions_of_one_name_do_not_complete_a_step():
    history = create_two_names()
    history.put(4, step=3, tag=1)
    find_complete_step(history, 3)
    assert history.check() == {Rule.INCOMPLETE_STEP}


@pytest.mark.parametrize("step", [2, 3])
def test_put_with_an_unknown_outcome_may_complete_a_step(step):
    history = create_two_names()
    history.add("put", name="s/b", step=3, result="outcome_unknown")
    find_complete_step(history, step)
    assert not history.check()


def test_retired_version_does_not_complete_a_step():
    history = create_two_names()
    history.add("retire", version=2)
    find_complete_step(history, 1)
    assert not history.check()
    find_complete_step(history, 2)
    assert history.check() == {Rule.INCOMPLETE_STEP}


def test_version_beyond_keep_last_does_not_complete_a_step():
    history = create_two_names(keep_last=1)
    find_complete_step(history, 2)
    assert history.check() == {Rule.INCOMPLETE_STEP}


def test_only_a_possible_loss_permits_a_lower_step():
    history = create_two_names()
    fault = history.fail_domains("r0", "r1")
    find_complete_step(history, 1)
    assert not history.check()
    fault.details["domains"] = ["r0"]
    assert history.check() == {Rule.STALE_STEP}


@pytest.mark.parametrize(
    ("pattern", "versions", "rules"),
    [
        ("s/*", [("s/a", 3), ("s/b", 2)], set()),
        ("s/b", [("s/b", 2)], set()),
        ("s/b", [("s/a", 3), ("s/b", 2)], {Rule.WRONG_LISTING}),
        ("s/*", [("s/b", 2), ("s/a", 3)], {Rule.WRONG_LISTING}),
        ("s/*", [("s/a", 3), ("s/a", 3), ("s/b", 2)], {Rule.WRONG_LISTING}),
        ("*", [("s/a", 3)], {Rule.WRONG_LISTING}),
        ("s/*", [("s/a", 2), ("s/b", 2)], {Rule.STALE_LATEST}),
        ("s/*", [("s/a", 3), ("s/b", 2), ("s/c", 1)], {Rule.UNCOMMITTED_VISIBLE}),
    ],
)
def test_listing(pattern, versions, rules):
    history = create_two_names()
    list_names(history, versions, pattern)
    assert history.check() == rules


def test_listing_omits_retired_and_deleted_names():
    history = create_two_names()
    history.add("retire", version=3)
    list_names(history, [("s/b", 2)])
    history.change_stream("delete")
    list_names(history, [])
    assert not history.check()
    list_names(history, [("s/b", 2)])
    assert history.check(is_complete=False) == {Rule.DELETION_UNDONE}


@pytest.mark.parametrize(("name_count", "rules"), [(2, set()), (3, {Rule.UNJUSTIFIED_LOSS})])
def test_loss_of_the_complete_steps_depends_on_the_protection_of_the_stream(name_count, rules):
    history = create_two_names(tolerated_failures=0)
    fault = history.fail_domains("r0")
    find_complete_step(history, None, name_count).result = "lost"
    assert history.check() == rules
    fault.details["domains"] = []
    assert history.check() == {Rule.UNJUSTIFIED_LOSS}


def test_loss_is_no_answer_once_a_later_step_is_readable():
    history = create_two_names(tolerated_failures=0)
    history.fail_domains("r0")
    history.add("recovery", name="")
    find_complete_step(history, None).result = "lost"
    assert not history.check()
    history.put(4)
    history.put(3, name="s/b", step=4)
    find_complete_step(history, None).result = "lost"
    assert history.check() == {Rule.UNJUSTIFIED_LOSS}

"""The rules for update_stream, close_stream and delete_stream."""

import pytest

from history_builder import History
from history_checker import Rule


def test_update_allows_a_retirement_only_from_its_call():
    history = History(2)
    update = history.change_stream("update", keep_last=1)
    read = history.fail_get("retired", version=1)
    assert not history.check()
    update.call_ns, update.return_ns = read.return_ns + 1, read.return_ns + 2
    assert history.check() == {Rule.EARLY_RETIREMENT}
    assert not history.check(clock_tolerance_ns=1)


def test_removed_condition_retires_a_version():
    history = History(2, keep_last=1)
    history.change_stream("update", keep_last=None)
    history.put(3)
    history.fail_get("retired", version=1)
    assert not history.check()
    history.fail_get("retired", version=2)
    assert history.check() == {Rule.EARLY_RETIREMENT}


def test_update_drops_a_condition_that_it_does_not_name():
    history = History(2, until_consumed=["g"])
    history.change_stream("update", keep_last=1)
    history.fail_get("retired", version=1)
    assert history.check() == {Rule.EARLY_RETIREMENT}


def test_update_that_timed_out_overrides_its_successor():
    history = History()
    history.change_stream("update", "unavailable", keep_last=1)
    successor = history.change_stream("update", keep_last=5)
    history.put(1)
    history.put(2)
    history.fail_get("retired", version=1)
    assert history.check() == {Rule.EARLY_RETIREMENT}
    successor.result = "unavailable"
    assert not history.check()


def test_update_returns_before_a_shard_has_applied_it():
    history = History(2)
    update = history.change_stream("update", keep_last=1)
    history.get(1, details={"version": 1})
    assert history.check() == {Rule.LATE_RETIREMENT}
    update.result = "unavailable"
    assert not history.check()


def test_raised_protection_applies_to_later_puts():
    history = History(tolerated_failures=0)
    history.put(1, details={"domains": ["r0"]})
    history.change_stream("update", tolerated_failures=None)
    put = history.put(2, details={"domains": ["r0", "r1"]})
    history.fail_domains("r0")
    history.fail_get("lost", version=1)
    assert not history.check()
    put.details["domains"] = ["r0"]
    history.fail_get("lost", version=2)
    assert history.check() == {Rule.UNDER_PROTECTED, Rule.UNJUSTIFIED_LOSS}


@pytest.mark.parametrize(
    ("closure_result", "put_result", "rules"),
    [
        ("ok", "ok", {Rule.PUT_AFTER_CLOSE}),
        ("ok", "invalid_argument", set()),
        ("unavailable", "ok", set()),
        ("unavailable", "invalid_argument", set()),
        (None, "invalid_argument", {Rule.UNEXPECTED_ERROR}),
    ],
)
def test_put_after_a_closure(closure_result, put_result, rules):
    history = History()
    if closure_result:
        history.change_stream("close", closure_result)
    history.put(1, result=put_result)
    assert history.check() == rules


def test_version_is_readable_after_its_deletion():
    history = History(1)
    deletion = history.change_stream("delete")
    history.fail_get("not_found")
    assert not history.check()
    read = history.get(1)
    assert history.check(is_complete=False) == {Rule.DELETION_UNDONE}
    read.call_ns = deletion.return_ns
    assert not history.check()


@pytest.mark.parametrize(
    ("fields", "rules"),
    [
        ({"version": 1}, set()),
        ({"version": 3}, {Rule.VERSION_NUMBER_GAP}),
        ({"version": 0, "step": 2, "result": "already_exists"}, {Rule.WRONG_SEQUENCE_ERROR}),
    ],
)
def test_deletion_restarts_versions_and_sequences(fields, rules):
    history = History(2)
    history.change_stream("delete")
    history.put(tag=1, **fields)
    assert history.check() == rules


def test_settings_or_acknowledgements_outlive_a_deletion():
    history = History(1, until_consumed=["g"])
    history.ack(1)
    history.change_stream("delete")
    creation = history.change_stream("create", until_consumed=["g"])
    history.put(1, tag=1)
    ack = history.ack(1)
    history.fail_get("retired")
    assert not history.check()
    for record in (creation, ack):
        history.records.remove(record)
        assert history.check() == {Rule.EARLY_RETIREMENT}
        history.records.append(record)


def test_deletion_that_timed_out_takes_effect_after_its_repetition():
    history = History()
    history.change_stream("delete", "unavailable")
    repetition = history.change_stream("delete")
    history.put(1)
    history.fail_get("not_found")
    assert history.check() == {Rule.VERSION_MISSING}
    history.records.remove(repetition)
    assert not history.check()


def test_put_with_an_unknown_outcome_commits_on_both_sides_of_a_deletion():
    history = History()
    history.add("put", step=1, result="outcome_unknown")
    earlier_read = history.get(1)
    history.change_stream("delete")
    history.get(1)
    assert history.check() == {Rule.DELETION_UNDONE}
    history.records.remove(earlier_read)
    assert not history.check()


def test_deletion_ends_only_the_earlier_subscriptions():
    history = History(3)
    subscription = history.subscribe()
    history.change_stream("delete")
    history.poll(subscription, 1)
    history.poll(subscription, 2, "retired")
    history.end(subscription)
    assert not history.check()
    history.end(history.subscribe())
    assert history.check() == {Rule.EARLY_END}


def test_subscription_receives_a_put_that_followed_the_deletion():
    history = History()
    subscription = history.subscribe()
    history.change_stream("delete")
    history.put(1)
    history.poll(subscription, 1)
    assert history.check(is_complete=False) == {Rule.DELETION_UNDONE}


@pytest.mark.parametrize("operation", ["ack", "retire"])
def test_call_does_not_find_a_committed_version(operation):
    history = History(1)
    deletion = history.change_stream("delete")
    history.add(operation, version=1, result="not_found")
    assert not history.check()
    history.records.remove(deletion)
    assert history.check() == {Rule.VERSION_MISSING}


def test_only_a_first_creation_that_can_retire_a_put_is_refused():
    history = History(1)
    history.change_stream("delete")
    put = history.put(1, step=2, checksum=7)
    refusal = history.change_stream("create", "invalid_argument", min_age_ns=1)
    assert not history.check()
    put.result = "backpressure"
    put.version = 0
    assert history.check() == {Rule.UNEXPECTED_ERROR}
    put.result = "outcome_unknown"
    for settings in ({}, {"keep_last": 1}, {"keep_steps": 1}, {"until_consumed": ["g"]}):
        refusal.details = settings
        assert history.check() == {Rule.UNEXPECTED_ERROR}

    history = History(1)
    history.change_stream("create", "invalid_argument", min_age_ns=1)
    assert history.check() == {Rule.UNEXPECTED_ERROR}

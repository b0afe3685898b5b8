"""The rules for quotas, list_unacknowledged, partial reads and calls that wait."""

import pytest

from history_builder import History
from history_checker import Rule


def list_backlog(history, *ranges, stream_closed=False, group="g", name="s/a"):
    details = {"ranges": [[name, *bounds] for bounds in ranges], "stream_closed": stream_closed}
    return history.add("list_unacknowledged", name="s/*", group=group, details=details)


def test_quota_covers_all_names_of_a_stream():
    history = History(2, max_bytes=16)
    assert not history.check()
    history.fail_domains("r0")
    history.put(1, name="s/b")
    assert history.check() == {Rule.QUOTA_EXCEEDED}


@pytest.mark.parametrize(("group", "expected"), [("g", set()), ("other", {Rule.QUOTA_EXCEEDED})])
def test_only_retirement_frees_quota(group, expected):
    history = History(2, max_bytes=16, until_consumed=["g"])
    history.ack(1, group)
    history.put(3)
    assert history.check() == expected


def test_visible_put_with_an_unknown_outcome_counts_against_the_quota():
    history = History(max_bytes=8)
    history.add("put", step=1, result="outcome_unknown")
    read = history.get(1)
    history.put(1, name="s/b")
    assert history.check() == {Rule.QUOTA_EXCEEDED}
    history.records.remove(read)
    assert not history.check()


@pytest.mark.parametrize("has_fault", [False, True])
def test_concurrent_puts_never_exceed_the_quota(has_fault):
    history = History(1, max_bytes=16)
    if has_fault:
        history.fail_domains("r0")
    history.put(1, name="s/b", call_ns=history.put(2).call_ns)
    assert history.check() == {Rule.QUOTA_EXCEEDED}


def test_version_that_retires_before_its_put_returns_frees_quota():
    history = History(max_bytes=8)
    history.put(1, return_ns=1000)
    history.add("retire", version=1)
    history.put(1, name="s/b")
    assert not history.check()


def test_changed_quota_applies_to_later_puts():
    history = History(1, max_bytes=8)
    history.change_stream("update", max_bytes=None)
    history.put(2)
    history.change_stream("update", max_bytes=8)
    assert not history.check()
    history.put(3)
    assert history.check() == {Rule.QUOTA_EXCEEDED}


@pytest.mark.parametrize(
    ("ranges", "is_correct"),
    [
        ([(1, 1), (3, 3), (5, 6)], True),
        ([(3, 3), (5, 6)], False),
        ([(1, 1), (5, 6)], False),
        ([(1, 1), (3, 3), (5, 5)], False),
        ([], False),
        ([(1, 3), (5, 6)], False),
        ([(1, 1), (3, 6)], False),
        ([(1, 1), (3, 3), (5, 7)], False),
        ([(3, 3), (1, 1), (5, 6)], False),
        ([(1, 1), (3, 3), (5, 6), (6, 6)], False),
    ],
)
def test_backlog_has_exactly_the_live_unacknowledged_versions(ranges, is_correct):
    history = History(6)
    history.ack(1, group="other")
    history.ack(2)
    history.add("retire", version=4)
    list_backlog(history, *ranges)
    assert history.check() == (set() if is_correct else {Rule.WRONG_BACKLOG})


def test_backlog_has_only_matching_names():
    history = History()
    history.put(1, name="t/a")
    list_backlog(history, (1, 1), name="t/a")
    assert history.check() == {Rule.WRONG_BACKLOG}


@pytest.mark.parametrize("ranges", [[], [(1, 1)]])
def test_ack_that_timed_out_leaves_the_backlog_undecided(ranges):
    history = History(1)
    history.ack(1).result = "unavailable"
    list_backlog(history, *ranges)
    assert not history.check()


def test_backlog_includes_lost_versions():
    history = History(1)
    history.fail_domains("r0", "r1")
    history.fail_get("lost", version=1)
    list_backlog(history)
    assert history.check() == {Rule.WRONG_BACKLOG}


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("reports_closed", [False, True])
def test_backlog_reports_the_closure(is_closed, reports_closed):
    history = History(1)
    if is_closed:
        history.change_stream("close")
    list_backlog(history, (1, 1), stream_closed=reports_closed)
    assert history.check() == (set() if is_closed == reports_closed else {Rule.WRONG_BACKLOG})


def test_backlog_of_a_closed_stream_includes_a_concurrent_put():
    history = History(1)
    history.put(2, return_ns=1000)
    history.change_stream("close")
    list_backlog(history, (1, 1), stream_closed=True)
    assert history.check() == {Rule.WRONG_BACKLOG}


def test_deletion_removes_acknowledgements_from_the_backlog():
    history = History(1)
    history.ack(1)
    history.change_stream("delete")
    history.put(1, tag=1)
    list_backlog(history, (1, 1))
    assert not history.check()
    list_backlog(history)
    assert history.check() == {Rule.WRONG_BACKLOG}


@pytest.mark.parametrize(
    ("layout", "part", "is_valid"),
    [
        ("bytes", {"offset": 2, "length": 6}, True),
        ("bytes", {"offset": 8, "length": None}, True),
        ("bytes", {"offset": 2, "length": 7}, False),
        ("bytes", {"array": "head"}, False),
        ("array", {"offset": 0, "length": 1}, False),
        (["head", "tail"], {"array": "head"}, True),
        (["head", "tail"], {"array": "other"}, False),
    ],
)
@pytest.mark.parametrize("is_refused", [False, True])
def test_partial_read_is_refused_exactly_if_the_part_is_absent(layout, part, is_valid, is_refused):
    history = History()
    history.put(1, details={"layout": layout})
    if is_refused:
        history.fail_get("invalid_argument", part=part)
    else:
        history.get(1, details={"part": part})
    assert history.check() == ({Rule.WRONG_PART} if is_valid == is_refused else set())


def test_partial_read_of_a_stale_latest_version():
    history = History(2)
    history.get(1, details={"part": {"array": "head"}})
    assert history.check() == {Rule.STALE_LATEST}


def test_whole_read_is_never_an_invalid_argument():
    history = History(1)
    history.fail_get("invalid_argument")
    assert history.check() == {Rule.UNEXPECTED_ERROR}


@pytest.mark.parametrize(
    ("operation", "result", "details"),
    [("put", "backpressure", {}), ("get", "not_found", {"wait": True})],
)
def test_call_waits_until_its_timeout(operation, result, details):
    history = History()
    call = history.add(operation, result=result, details=details | {"timeout_ns": 10**9})
    assert history.check() == {Rule.EARLY_TIMEOUT}
    call.return_ns = 10**9
    assert not history.check()


@pytest.mark.parametrize(("put_ns", "expected"), [(10**8, {Rule.VERSION_MISSING}), (10**9, set())])
def test_get_that_waits_finds_a_version_that_commits_meanwhile(put_ns, expected):
    history = History()
    history.fail_get("not_found", wait=True, timeout_ns=10**9).return_ns = 10**9 + 10
    history.put(1, return_ns=put_ns)
    assert history.check() == expected

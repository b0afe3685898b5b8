"""Each rule of the checker rejects a minimal history, and accepts the nearest valid one."""

import dataclasses
import json
import sys

import pytest

from harness import SOURCE_DIRECTORY, run_program
from history_builder import History
from history_checker import Rule


def test_flipped_byte():
    history = History(1)
    verification = history.add_version("verify", 1)
    assert not history.check()
    verification.result = "corruption"
    assert history.check() == {Rule.WRONG_BYTES}


def test_flipped_byte_with_a_matching_checksum():
    history = History(1)
    history.get(1).checksum ^= 1
    assert history.check() == {Rule.VERSION_CHANGED}


def test_stale_latest():
    history = History(2)
    read = history.get(1)
    assert history.check() == {Rule.STALE_LATEST}
    assert history.check(clock_tolerance_ns=4) == {Rule.STALE_LATEST}
    assert not history.check(clock_tolerance_ns=5)
    read.process = "put"
    assert history.check(clock_tolerance_ns=1000) == {Rule.STALE_LATEST}
    read.call_ns -= 6
    assert not history.check()


def test_latest_goes_back_before_the_put_returns():
    history = History(1)
    history.put(2, return_ns=1000)
    history.get(2)
    history.get(1, process="other")
    assert history.check() == {Rule.STALE_LATEST}


@pytest.mark.parametrize("selector", [{"version": 1}, {"step": 1}, {"newer_than": 2}])
def test_wrong_version(selector):
    history = History(2)
    history.get(2, details=selector)
    assert history.check() == {Rule.WRONG_VERSION}


@pytest.mark.parametrize(
    ("result", "details", "rules"),
    [
        ("not_found", {}, {Rule.VERSION_MISSING}),
        ("not_found", {"version": 1}, {Rule.VERSION_MISSING}),
        ("not_found", {"newer_than": 1}, {Rule.VERSION_MISSING}),
        ("not_found", {"step": 1}, {Rule.EARLY_RETIREMENT}),
        ("not_found", {"version": 3}, set()),
        ("not_found", {"newer_than": 2}, set()),
        ("lost", {"version": 1}, {Rule.UNJUSTIFIED_LOSS}),
        ("retired", {}, {Rule.EARLY_RETIREMENT}),
        ("unavailable", {}, set()),
        ("unavailable", {"is_audit": True}, {Rule.VERSION_UNREADABLE}),
        ("corruption", {}, {Rule.UNEXPECTED_ERROR}),
    ],
)
def test_failed_read_of_an_acknowledged_version(result, details, rules):
    history = History(2)
    history.fail_get(result, **details)
    assert history.check() == rules


def test_loss_needs_concurrent_failures_beyond_the_protection_level():
    history = History(1)
    history.fail_domains("r0")
    repair = history.add("repair")
    history.fail_domains("r1")
    history.fail_get("lost")
    assert history.check() == {Rule.UNJUSTIFIED_LOSS}
    history.records.remove(repair)
    assert not history.check()
    assert history.check(tolerated_failures=2) == {Rule.UNJUSTIFIED_LOSS}


@pytest.mark.parametrize(
    ("durability", "erases", "version", "is_allowed"),
    [
        ("memory", "memory", 1, True),
        ("memory", "memory", 2, False),
        ("memory", "nothing", 1, False),
        ("disk", "memory", 1, False),
        ("disk", "disk", 1, True),
    ],
)
def test_loss_after_the_recovery(durability, erases, version, is_allowed):
    history = History(1, durability=durability)
    history.fail_domains("r0", "r1", erases=erases)
    history.add("recovery")
    history.put(2)
    history.fail_get("lost", version=version)
    assert history.check() == (set() if is_allowed else {Rule.UNJUSTIFIED_LOSS})


@pytest.mark.parametrize(
    ("version", "delay_ns", "is_allowed"), [(1, 4e9, True), (1, 6e9, False), (2, 1e9, False)]
)
def test_unreplicated_version_is_lost_only_until_its_holder_offers_it(
    version, delay_ns, is_allowed
):
    history = History(1, tolerated_failures=0)
    history.fail_domains("r0", erases="nothing")
    history.add("recovery")
    history.put(2)
    read = history.fail_get("lost", version=version)
    read.call_ns = read.return_ns = int(delay_ns)
    assert history.check() == (set() if is_allowed else {Rule.UNJUSTIFIED_LOSS})


@pytest.mark.parametrize("operation", ["ack", "poll", "list", "find_complete_step"])
def test_loss_of_the_directory_depends_on_the_protection_of_the_space(operation):
    history = History(1, tolerated_failures=0)
    fault = history.fail_domains("r0")
    history.add(operation, result="lost")
    assert history.check() == {Rule.UNJUSTIFIED_LOSS}
    fault.details["domains"] = ["r0", "r1"]
    assert not history.check()


@pytest.mark.parametrize(
    ("fault", "domains", "is_allowed"),
    [
        ({"domains": ["r1"]}, ["r0"], True),
        ({"domains": ["r0"]}, ["r0"], False),
        ({"domains": ["r1"]}, [], False),
        ({"domains": ["r1"]}, ["r0", "r0"], False),
        ({"domains": [], "stopped_domains": ["r0", "r1"]}, [], True),
    ],
)
def test_put_omits_only_the_replicas_in_failed_domains(fault, domains, is_allowed):
    history = History()
    history.add("fault", details=fault)
    history.put(1, details={"domains": domains})
    assert history.check() == (set() if is_allowed else {Rule.UNDER_PROTECTED})


def test_put_of_a_retired_version_lists_every_replica_or_none():
    history = History(keep_last=1)
    put = history.put(1, return_ns=1000, details={"domains": []})
    history.put(2, process="other")
    assert not history.check()
    put.details["domains"] = ["r0"]
    assert history.check() == {Rule.UNDER_PROTECTED}


def test_lost_event_without_a_fault():
    history = History(1)
    history.poll(history.subscribe(), 1, "lost")
    assert history.check() == {Rule.UNJUSTIFIED_LOSS}


@pytest.mark.parametrize(
    ("policy", "is_allowed"),
    [
        ({}, False),
        ({"keep_last": 2}, True),
        ({"keep_last": 3}, False),
        ({"until_consumed": ["g"]}, True),
        ({"until_consumed": ["g", "partial"]}, False),
        ({"until_consumed": ["g"], "keep_last": 3}, False),
        ({"min_age_ns": 10}, True),
        ({"min_age_ns": 1000}, False),
    ],
)
@pytest.mark.parametrize("operation", ["get", "poll"])
def test_early_retirement(operation, policy, is_allowed):
    history = History(7, **policy)
    for version in range(1, 6):
        history.ack(version)
        if version != 3:
            history.ack(version, "partial")
        if operation == "get":
            history.fail_get("retired", version=version)
    if operation == "poll":
        history.poll(history.subscribe(), 1, "retired", last_version=5)
    assert history.check() == (set() if is_allowed else {Rule.EARLY_RETIREMENT})
    assert not history.check(is_complete=False)


def test_acknowledgement_of_a_lost_event_retires_the_version():
    history = History(1, until_consumed=["g"])
    history.ack(1).details = {"is_lost_event": True}
    history.fail_get("retired")
    assert history.check() == {Rule.EARLY_RETIREMENT}


def test_explicit_retirement_is_allowed_and_final():
    history = History(1)
    history.add("retire", version=1)
    history.fail_get("retired")
    assert not history.check()
    history.get(1)
    assert history.check() == {Rule.RETIREMENT_UNDONE}


@pytest.mark.parametrize("result", ["outcome_unknown", "pending", "unavailable", "backpressure"])
def test_visibility_of_a_failed_put(result):
    history = History()
    history.add("put", step=1, result=result)
    history.get(1)
    is_allowed = result in ("outcome_unknown", "pending")
    assert history.check() == (set() if is_allowed else {Rule.UNCOMMITTED_VISIBLE})


@pytest.mark.parametrize(
    ("fields", "rules"),
    [
        ({"version": 2, "step": 3}, {Rule.VERSION_CHANGED, Rule.COMMIT_ORDER}),
        ({"version": 3, "step": 2}, {Rule.DUPLICATE_COMMIT}),
        ({"version": 2}, {Rule.DUPLICATE_COMMIT}),
        ({"version": 4}, {Rule.VERSION_NUMBER_GAP}),
        ({"version": 3, "details": {"domains": ["r0", "r0"]}}, {Rule.UNDER_PROTECTED}),
        ({"version": 3, "details": {"domains": ["r0", "r1"]}}, set()),
        ({"version": 0, "step": 2, "result": "already_exists"}, set()),
        ({"version": 0, "step": 3, "result": "already_exists"}, {Rule.WRONG_SEQUENCE_ERROR}),
        ({"version": 0, "step": 1, "result": "stale_sequence"}, set()),
        ({"version": 0, "step": 2, "result": "stale_sequence"}, {Rule.WRONG_SEQUENCE_ERROR}),
        ({"version": 3, "return_ns": 10**11, "details": {"timeout_ns": 1}}, {Rule.TIMEOUT_IGNORED}),
    ],
)
def test_third_put(fields, rules):
    history = History(2)
    history.put(**fields)
    assert history.check() == rules


def test_asynchronous_puts_commit_out_of_call_order():
    history = History()
    first = history.put(2, return_ns=1000)
    history.put(1, return_ns=1000)
    assert not history.check()
    first.details = {"submitted_ns": first.call_ns + 1}
    assert history.check() == {Rule.COMMIT_ORDER}


def test_put_with_an_unknown_outcome_commits_after_its_successor():
    history = History()
    first = history.add("put", step=2, result="outcome_unknown", details={"has_sequence": False})
    history.put(1)
    history.get(2)
    assert history.check() == {Rule.COMMIT_ORDER}
    first.details["client"] = 1
    assert not history.check()
    first.process, first.details["client"] = "other", 0
    assert not history.check()


@pytest.mark.parametrize(
    ("start", "versions", "rules"),
    [
        ("earliest", [1, 2, 3, 4], set()),
        ("earliest", [1, 2, 4], {Rule.EVENT_GAP}),
        ("earliest", [2, 3, 4], {Rule.EVENT_GAP}),
        ("earliest", [1, 2, 3], {Rule.EVENT_GAP}),
        ("earliest", [], {Rule.EVENT_GAP}),
        ("earliest", [1, 2, 2, 3, 4], {Rule.EVENT_ORDER}),
        ("latest", [2, 3, 4], set()),
        ("latest", [4], {Rule.EVENT_GAP}),
        ("latest", [1, 2, 3, 4], {Rule.UNEXPECTED_EVENT}),
    ],
)
def test_event_order(start, versions, rules):
    history = History(2)
    subscription = history.subscribe(start=start)
    history.put(3)
    history.put(4)
    history.add("close_stream", name="s")
    for version in versions:
        history.poll(subscription, version)
    history.end(subscription)
    assert history.check() == rules


def test_end_of_an_open_stream():
    history = History()
    history.end(history.subscribe())
    assert history.check() == {Rule.EARLY_END}


def test_member_skips_exactly_what_its_group_acknowledged():
    history = History(3)
    history.ack(1)
    ack = history.ack(2)
    history.poll(history.subscribe("g"), 3)
    assert not history.check()
    ack.version = 3
    assert history.check() == {Rule.GROUP_GAP, Rule.UNEXPECTED_EVENT}


def test_unacknowledged_version_of_a_dead_member_is_not_redelivered():
    history = History(1)
    history.poll(history.subscribe("g"), 1)
    survivor = history.subscribe("g")
    history.add("close_stream", name="s")
    ack = history.ack(1)
    history.end(survivor)
    assert not history.check()
    history.records.remove(ack)
    assert history.check() == {Rule.GROUP_GAP}


def test_command_merges_directories_and_reports_through_its_exit_code(tmp_path):
    def run_checker(*options):
        script = SOURCE_DIRECTORY / "scripts/check_history.py"
        return run_program(sys.executable, script, tmp_path, *options, check=False)

    assert run_checker().returncode == 2
    history = History(2)
    history.get(1)
    for record in history.records:
        path = tmp_path / f"host-{record.id}" / f"{record.process}.jsonl"
        path.parent.mkdir()
        call = {"operation": record.operation, "process": record.process, "id": record.id}
        path.write_text(f'{json.dumps(call)}\n{json.dumps(dataclasses.asdict(record))}\n{{"oper')

    result = run_checker()
    assert result.returncode == 1
    assert "STALE_LATEST" in result.stdout
    assert result.stdout.endswith("1 violations in 4 records\n")
    assert run_checker("--clock-tolerance=0.001").returncode == 0

    (tmp_path / "damaged.jsonl").write_text('{"operation": 5}\n')
    result = run_checker()
    assert result.returncode == 2
    assert "damaged.jsonl:1: operation has the wrong type" in result.stderr

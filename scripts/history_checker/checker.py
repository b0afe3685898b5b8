"""Applies every rule to a history."""

import dataclasses
from collections import Counter
from collections.abc import Iterator

from history_checker.backlog_checks import BacklogChecker
from history_checker.conservation_checks import ConservationChecker
from history_checker.creation_checks import check_refused_creations
from history_checker.listing_checks import (
    can_have_lost_step,
    check_complete_step,
    check_listed_names,
    expand_listings,
)
from history_checker.loss_checks import LossChecker, find_outages
from history_checker.name_history import NameHistory
from history_checker.part_checks import check_parts
from history_checker.put_checks import check_closure, check_puts, find_closure_interval
from history_checker.quota_checks import check_quota
from history_checker.read_checks import check_reads
from history_checker.records import (
    NEVER,
    Record,
    get_stream,
    group_records,
    index_subscribe_calls,
    match_names,
)
from history_checker.recovery_checks import check_recovered_history
from history_checker.repeat_checks import RepeatChecker
from history_checker.rules import RULES_FOR_COMPLETE_HISTORIES, Rule, Violation
from history_checker.run_checks import RunChecker, expand_runs
from history_checker.sequence_checks import check_sequences
from history_checker.stream_lifetimes import check_deletions, split_lifetimes
from history_checker.stream_policy import PolicyTimeline, StreamPolicy
from history_checker.subscription_checks import SubscriptionChecker

_COMMON_RESULTS = {"ok", "pending", "unavailable", "cancelled"}
_READ_RESULTS = _COMMON_RESULTS | {"not_found", "retired", "lost"}
_PUT_ERRORS = {"backpressure", "outcome_unknown", "already_exists", "stale_sequence", "fenced"}
_RESULTS_BY_OPERATION = {
    "put": _COMMON_RESULTS | _PUT_ERRORS | {"invalid_argument"},  # See check_closure.
    "get": _READ_RESULTS | {"invalid_argument"},  # See check_parts.
    "stat": _READ_RESULTS,
    "ack": _COMMON_RESULTS | {"lost", "not_found"},
    "nack": _COMMON_RESULTS | {"lost"},
    "retire": _COMMON_RESULTS | {"lost", "not_found"},
    "subscribe": _COMMON_RESULTS | {"lost"},
    "poll": _COMMON_RESULTS | {"lost"},
    "list": _COMMON_RESULTS | {"lost"},
    "list_unacknowledged": _COMMON_RESULTS | {"lost"},
    "begin_run": _COMMON_RESULTS | {"lost", "retired", "fenced"},
    "find_complete_step": _COMMON_RESULTS | {"lost"},
    "retire_after_step": _COMMON_RESULTS | {"lost"},
    "create_stream": _COMMON_RESULTS | {"already_exists", "invalid_argument"},
    "update_stream": _COMMON_RESULTS,
    "close_stream": _COMMON_RESULTS,
    "delete_stream": _COMMON_RESULTS,
}
_STEP_SEARCHES = ("find_complete_step", "begin_run")
_NAME_OPERATIONS = ("put", "get", "stat", "list_entry", "ack", "retire", "poll")
# Separates a hang from the scheduling delays of an overloaded host.
_TIMEOUT_MARGIN_NS = 20_000_000_000
_MAX_EXAMPLES_PER_RULE = 3


@dataclasses.dataclass(frozen=True)
class CheckOptions:
    clock_tolerance_ns: int = 0
    tolerated_failures: int = 1
    is_complete: bool = True


def check_history(records: list[Record], options: CheckOptions) -> list[Violation]:
    """Return the violations, ordered by the time of the offending call."""
    violations = (
        violation
        for violation in _find_violations(records, options)
        if options.is_complete or violation.rule not in RULES_FOR_COMPLETE_HISTORIES
    )
    return sorted(violations, key=lambda violation: violation.records[0].call_ns)


def _find_violations(records: list[Record], options: CheckOptions) -> Iterator[Violation]:
    for record in records:
        yield from _check_result(record)

    tolerance_ns = options.clock_tolerance_ns
    if any(record.operation == "accept_loss" for record in records):
        yield from check_recovered_history(records, tolerance_ns)
        return
    loss_checker = LossChecker(find_outages(records), index_subscribe_calls(records), tolerance_ns)
    other_calls = (record for record in records if record.operation not in _STEP_SEARCHES)
    yield from loss_checker.check_directory_losses(other_calls, options.tolerated_failures)

    records = [*records, *expand_listings(records), *expand_runs(records)]
    records = list(split_lifetimes(records, tolerance_ns))
    subscribe_calls = index_subscribe_calls(records)
    yield from check_deletions(records)
    histories: dict[str, NameHistory] = {}
    for calls in group_records(records, lambda record: get_stream(record.name)).values():
        stream_histories = _build_name_histories(calls, options)
        yield from _check_stream(calls, stream_histories, loss_checker, tolerance_ns)
        yield from check_refused_creations(calls, tolerance_ns)
        yield from ConservationChecker(calls, tolerance_ns).check_retirements()
        unexplained_searches = (
            call
            for call in calls
            if call.operation in _STEP_SEARCHES
            and call.result == "lost"
            and not can_have_lost_step(call, stream_histories, loss_checker)
        )
        yield from loss_checker.check_directory_losses(
            unexplained_searches, options.tolerated_failures
        )
        run_checker = RunChecker(calls, stream_histories, loss_checker, tolerance_ns)
        yield from run_checker.check_runs()
        yield from run_checker.check_events(subscribe_calls)
        histories |= stream_histories

    subscription_checker = SubscriptionChecker(records, histories, tolerance_ns)
    repeat_checker = RepeatChecker(records, tolerance_ns)
    polls = (record for record in records if record.operation == "poll")
    polls_by_subscription = group_records(polls, lambda poll: (poll.process, poll.subscription))
    for key, call in subscribe_calls.items():
        yield from subscription_checker.check_subscription(call, polls_by_subscription[key])
        yield from repeat_checker.check_repeats(polls_by_subscription[key])


def _build_name_histories(calls: list[Record], options: CheckOptions) -> dict[str, NameHistory]:
    """Divide the `calls` of one stream by name."""
    tolerance_ns = options.clock_tolerance_ns
    policies = PolicyTimeline(calls, StreamPolicy(options.tolerated_failures), tolerance_ns)
    name_calls = (call for call in calls if call.name and call.operation in _NAME_OPERATIONS)
    calls_by_name = group_records(name_calls, lambda call: call.name)
    names = sorted(calls_by_name)
    for call in calls:
        if call.operation in ("retire_after_step", "delete_stream"):
            pattern = "*" if call.operation == "delete_stream" else call.name
            for name in match_names(names, pattern):
                calls_by_name[name].append(call)
    return {name: NameHistory(calls_by_name[name], policies, tolerance_ns) for name in names}


def _check_stream(
    calls: list[Record],
    histories: dict[str, NameHistory],
    loss_checker: LossChecker,
    tolerance_ns: int,
) -> Iterator[Violation]:
    closures = [call for call in calls if call.operation == "close_stream"]
    for history in histories.values():
        yield from check_puts(history)
        yield from check_sequences(history)
        yield from check_closure(history, closures)
        yield from check_reads(history)
        yield from check_parts(history)
        yield from loss_checker.check_protection(history)
        yield from loss_checker.check_losses(history)
    yield from check_quota(histories.values(), tolerance_ns)
    closure_interval = find_closure_interval(closures, tolerance_ns)
    backlog_checker = BacklogChecker(histories, closure_interval, loss_checker)
    names = sorted(histories)
    for call in calls:
        if (call.operation, call.result) == ("find_complete_step", "ok"):
            matches = [histories[name] for name in match_names(names, call.name)]
            yield from check_complete_step(call, matches, loss_checker)
        elif (call.operation, call.result) == ("list_unacknowledged", "ok"):
            yield from backlog_checker.check_backlog(call)


def _check_result(record: Record) -> Iterator[Violation]:
    if record.operation == "verify" and record.result != "ok":
        yield Violation(Rule.WRONG_BYTES, record)
    if record.operation == "list":
        yield from check_listed_names(record)
    if record.result not in _RESULTS_BY_OPERATION.get(record.operation, (record.result,)):
        yield Violation(Rule.UNEXPECTED_ERROR, record)
    deadline_ns = record.call_ns + record.details.get("timeout_ns", NEVER) + _TIMEOUT_MARGIN_NS
    if deadline_ns < record.return_ns < NEVER:
        yield Violation(Rule.TIMEOUT_IGNORED, record)
    timeout_result = "not_found" if record.details.get("wait") else "backpressure"
    if record.result == timeout_result and record.return_ns < record.get_earliest_expiry():
        yield Violation(Rule.EARLY_TIMEOUT, record)


def format_report(records: list[Record], violations: list[Violation]) -> str:
    """Describe what the history contains, the first violations of each rule, and the result."""
    lines = []
    for operation, calls in sorted(group_records(records, lambda call: call.operation).items()):
        outcomes = Counter(call.kind or call.result for call in calls).most_common()
        lines.append(f"{operation}: " + ", ".join(f"{count} {key}" for key, count in outcomes))
    counts: Counter[Rule] = Counter()
    for violation in violations:
        counts[violation.rule] += 1
        if counts[violation.rule] <= _MAX_EXAMPLES_PER_RULE:
            lines.append(str(violation))
    lines += [f"{rule.name}: {count} violations" for rule, count in counts.items()]
    lines.append(f"{len(violations)} violations in {len(records)} records")
    return "\n".join(lines)

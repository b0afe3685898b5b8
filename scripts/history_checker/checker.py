"""Applies every rule to a history, in O(n log n) time."""

import dataclasses
from collections import Counter
from collections.abc import Iterator

from history_checker.loss_checks import LossChecker, find_outages
from history_checker.name_history import NameHistory, StreamPolicy
from history_checker.put_checks import check_puts
from history_checker.read_checks import check_reads
from history_checker.records import NEVER, Record, get_stream, group_records
from history_checker.rules import RULES_FOR_COMPLETE_HISTORIES, Rule, Violation
from history_checker.subscription_checks import SubscriptionChecker

_COMMON_RESULTS = {"ok", "pending", "unavailable", "cancelled"}
_READ_RESULTS = _COMMON_RESULTS | {"not_found", "retired", "lost"}
_PUT_ERRORS = {"backpressure", "outcome_unknown", "already_exists", "stale_sequence"}
_RESULTS_BY_OPERATION = {
    "put": _COMMON_RESULTS | _PUT_ERRORS,
    "get": _READ_RESULTS,
    "stat": _READ_RESULTS,
    "ack": _COMMON_RESULTS | {"lost"},
    "retire": _COMMON_RESULTS | {"lost"},
    "subscribe": _COMMON_RESULTS | {"lost"},
    "poll": _COMMON_RESULTS | {"lost"},
}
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

    by_operation = group_records(records, lambda record: record.operation)
    default_policy = StreamPolicy(options.tolerated_failures)
    policies = {
        call.name: dataclasses.replace(default_policy, **call.details)
        for call in by_operation["create_stream"]
        if call.result == "ok"
    }
    subscribe_calls = {(call.process, call.id): call for call in by_operation["subscribe"]}
    outages = find_outages(records)

    histories = {}
    calls = (call for call in records if call.name and call.operation in _RESULTS_BY_OPERATION)
    for stream, stream_calls in group_records(calls, lambda call: get_stream(call.name)).items():
        policy = policies.get(stream, default_policy)
        loss_checker = LossChecker(outages, policy, subscribe_calls)
        for name, name_calls in group_records(stream_calls, lambda call: call.name).items():
            histories[name] = history = NameHistory(name_calls, policy, options.clock_tolerance_ns)
            yield from check_puts(history)
            yield from check_reads(history)
            yield from loss_checker.check_protection(history)
            yield from loss_checker.check_losses(history)

    subscription_checker = SubscriptionChecker(records, histories, options.clock_tolerance_ns)
    polls = group_records(by_operation["poll"], lambda poll: (poll.process, poll.subscription))
    for key, call in subscribe_calls.items():
        yield from subscription_checker.check_subscription(call, polls[key])


def _check_result(record: Record) -> Iterator[Violation]:
    if record.operation == "verify" and record.result != "ok":
        yield Violation(Rule.WRONG_BYTES, record)
    if record.result not in _RESULTS_BY_OPERATION.get(record.operation, (record.result,)):
        yield Violation(Rule.UNEXPECTED_ERROR, record)
    deadline_ns = record.call_ns + record.details.get("timeout_ns", NEVER) + _TIMEOUT_MARGIN_NS
    if deadline_ns < record.return_ns < NEVER:
        yield Violation(Rule.TIMEOUT_IGNORED, record)


def format_report(records: list[Record], violations: list[Violation]) -> str:
    """Describe what the history contains, the first violations of each rule, and the verdict."""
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

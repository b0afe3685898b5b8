"""Checks the calls that read many names: list and find_complete_step."""

import dataclasses
from collections import Counter
from collections.abc import Iterator

from history_checker.loss_checks import LossChecker
from history_checker.name_history import NameHistory
from history_checker.records import NEVER, Record, match_names
from history_checker.rules import Rule, Violation


def expand_listings(records: list[Record]) -> Iterator[Record]:
    """Yield a read of the latest version for each name that a list call returned or omitted."""
    names = sorted({record.name for record in records if record.operation == "put"})
    for call in records:
        if (call.operation, call.result) != ("list", "ok"):
            continue
        read = dataclasses.replace(call, operation="list_entry", details={})
        entries = {entry["name"]: entry for entry in call.details["entries"]}
        for entry in entries.values():
            yield dataclasses.replace(read, **entry)
        for name in match_names(names, call.name):
            if name not in entries:
                yield dataclasses.replace(read, name=name, result="omitted")


def check_listed_names(call: Record) -> Iterator[Violation]:
    names = [entry["name"] for entry in call.details.get("entries", [])]
    if names != match_names(sorted(set(names)), call.name):
        yield Violation(Rule.WRONG_LISTING, call)


def check_complete_step(
    call: Record, histories: list[NameHistory], loss_checker: LossChecker
) -> Iterator[Violation]:
    """Check a successful find_complete_step against the `histories` of its matching names."""
    found_step, name_count = call.details["step"], call.details["name_count"]
    if found_step is not None:
        count = sum(_can_be_readable(history, found_step, call) for history in histories)
        if count < name_count:
            yield Violation(Rule.INCOMPLETE_STEP, call, explanation=f"It had {count} names.")
    if steps := _list_readable_steps(call, histories, loss_checker):
        yield Violation(Rule.STALE_STEP, call, explanation=f"Step {max(steps)} was complete.")


def _list_readable_steps(
    call: Record, histories: list[NameHistory], loss_checker: LossChecker
) -> list[int]:
    """Return the steps above the result of `call` that were complete and readable throughout it."""
    found_step = call.details.get("step")
    name_counts = Counter(
        step
        for history in histories
        for step in history.versions_by_step
        if (found_step is None or step > found_step)
        and _must_be_readable(history, step, call, loss_checker)
    )
    return [step for step, count in name_counts.items() if count >= call.details["name_count"]]


def can_have_lost_step(
    call: Record, histories: dict[str, NameHistory], loss_checker: LossChecker
) -> bool:
    """Return whether the search can have found complete steps, each with a lost version."""
    is_run = call.operation == "begin_run"  # It judges a step by the name_count of its run.
    names = sorted(histories) if is_run else match_names(sorted(histories), call.name)
    if not is_run and _list_readable_steps(call, [histories[name] for name in names], loss_checker):
        return False  # RunChecker has this rule for begin_run.
    name_counts: Counter[int] = Counter()
    lost_steps = set()
    for history in map(histories.__getitem__, names):
        for step in {put.step for put in history.puts}:
            if _can_be_readable(history, step, call):
                name_counts[step] += 1
                if any(
                    loss_checker.can_be_lost(history, version, call.call_ns, call.return_ns)
                    for version in history.find_step_versions(step, call)
                ):
                    lost_steps.add(step)
    name_count = 1 if is_run else call.details.get("name_count", NEVER)
    return any(name_counts[step] >= name_count for step in lost_steps)


def _can_be_readable(history: NameHistory, step: int, call: Record) -> bool:
    return any(
        not history.must_be_retired(version, call.call_ns)
        for version in history.find_step_versions(step, call)
    )


def _must_be_readable(
    history: NameHistory, step: int, call: Record, loss_checker: LossChecker
) -> bool:
    return history.find_committed_step_version(step, call.call_ns) > 0 and not any(
        history.get_earliest_retirement(version) <= call.return_ns
        or loss_checker.can_be_lost(history, version, call.call_ns, call.return_ns)
        for version in history.find_step_versions(step, call)
    )

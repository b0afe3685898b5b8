"""Checks that list_unacknowledged returns exactly the live versions that a group has not acked."""

import functools
import itertools
from collections.abc import Iterator

from history_checker.loss_checks import LossChecker
from history_checker.name_history import NameHistory
from history_checker.range_maximum import RangeMaximum
from history_checker.records import NEVER, Record, get_stream, group_records, match_names
from history_checker.rules import Rule, Violation


class BacklogChecker:
    """For one stream, which was closed at some time within `closure_interval`."""

    def __init__(
        self,
        histories: dict[str, NameHistory],
        closure_interval: tuple[int, int],
        loss_checker: LossChecker,
    ) -> None:
        self._histories = histories
        self._closure_interval = closure_interval
        self._loss_checker = loss_checker
        self._get_acks = functools.cache(_index_successful_acks)
        self._get_removal_times = functools.cache(_index_removal_times)

    def check_backlog(self, call: Record) -> Iterator[Violation]:
        start_ns, end_ns = self._closure_interval
        if call.return_ns < start_ns if call.details["stream_closed"] else call.call_ns > end_ns:
            yield Violation(Rule.WRONG_BACKLOG, call, explanation="stream_closed is wrong.")

        # split_lifetimes has renamed the stream in the pattern, but not in the results.
        stream = get_stream(call.name)
        rows = [
            (name.replace(stream.partition("*")[0], stream, 1), first, last)
            for name, first, last in call.details["ranges"]
        ]
        ranges: dict[str, list[range]] = {
            name: [] for name in match_names(sorted(self._histories), call.name)
        }
        previous = "", 0
        for name, first, last in rows:
            if name not in ranges or not previous < (name, first) <= (name, last):
                explanation = f"The range of {name!r} is unmatched, empty or out of order."
                yield Violation(Rule.WRONG_BACKLOG, call, explanation=explanation)
                return
            ranges[name].append(range(first, last + 1))
            previous = name, last
        for name, listed in ranges.items():
            for problem in self._find_problems(self._histories[name], call, listed):
                yield Violation(Rule.WRONG_BACKLOG, call, explanation=f"{name!r}: {problem}.")

    def _find_problems(
        self, history: NameHistory, call: Record, listed: list[range]
    ) -> Iterator[str]:
        for version in itertools.chain(*listed):
            if history.get_earliest_commit(version) > call.return_ns:
                yield f"version {version} had not committed"
                return
            if history.must_be_retired(version, call.call_ns):
                yield f"version {version} had retired"
            elif self._must_be_acknowledged(history, version, call):
                yield f"version {version} was acknowledged"

        # A consumer stops at stream_closed, so that result must include every commit.
        commit_limit_ns = NEVER if call.details["stream_closed"] else call.call_ns
        end = history.timeline.find_highest_before(commit_limit_ns)[0] + 1
        removal_times = self._get_removal_times(history, call.group)
        for lower, upper in itertools.pairwise([range(1), *listed, range(end, end)]):
            if removal_times.find_maximum(range(lower.stop, upper.start)) > call.return_ns:
                yield f"a version from {lower.stop} to {upper.start - 1} is missing"

    def _must_be_acknowledged(self, history: NameHistory, version: int, call: Record) -> bool:
        # The acknowledgement of a lost version does not consume it.
        return any(
            ack.return_ns + history.tolerance_ns < call.call_ns
            and not ack.details.get("is_lost_event")
            and not self._loss_checker.can_be_lost(history, version, ack.call_ns, ack.return_ns)
            for ack in self._get_acks(history).get((call.group, version), ())
        )


def _index_successful_acks(history: NameHistory) -> dict[tuple[str, int], list[Record]]:
    acks = (call for call in history.records if (call.operation, call.result) == ("ack", "ok"))
    return group_records(acks, lambda ack: (ack.group, ack.version))


def _index_removal_times(history: NameHistory, group: str) -> RangeMaximum:
    """Return the earliest time at which each version can have left the backlog of `group`."""
    return RangeMaximum(
        min(history.get_earliest_ack(group, version), history.get_earliest_retirement(version))
        for version in history.get_possible_versions()
    )

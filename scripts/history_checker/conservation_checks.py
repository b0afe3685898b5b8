"""Checks that the versions which step subscriptions consume retire only for a recorded reason."""

from collections.abc import Iterator

from history_checker.records import Record, group_records
from history_checker.rules import Rule, Violation


class ConservationChecker:
    """`calls` are those of one stream.

    Under until_consumed, a version retires only by a rollback, or once each group has acknowledged
    its step or has received the report that the step is incomplete, below a complete one.
    """

    def __init__(self, calls: list[Record], tolerance_ns: int) -> None:
        self._calls = group_records(calls, lambda call: call.operation)
        self._tolerance_ns = tolerance_ns
        self._puts = group_records(
            self._calls["put_step"], lambda put: (int(put.details["run"]), put.step)
        )
        self._acks = group_records(
            self._calls["consume_step"], lambda ack: (ack.group, ack.details.get("run"), ack.step)
        )
        self._reports = group_records(
            (report for report in self._calls["skip_step"] if report.kind == "incomplete"),
            lambda report: (report.group, report.step),
        )
        self._highest_complete_steps: dict[int, int] = {}
        for (run, step), puts in sorted(self._puts.items()):
            if len(puts) >= puts[0].details["name_count"]:
                self._highest_complete_steps[run] = step

    def check_retirements(self) -> Iterator[Violation]:
        for listing in self._calls["list_step_versions"]:
            live_versions = set(map(tuple, listing.details["versions"]))
            for put in self._calls["put_step"]:
                has_retired = (
                    put.result == "ok"
                    and put.return_ns + self._tolerance_ns < listing.call_ns
                    and (put.name, put.version) not in live_versions
                )
                if not has_retired or self._is_rolled_back(put):
                    continue
                for group, reader_count in listing.details["reader_counts"].items():
                    if not self._is_released(put, group, reader_count):
                        explanation = f"Group {group!r} has not consumed it."
                        yield Violation(
                            Rule.UNCONSUMED_RETIREMENT, put, listing, explanation=explanation
                        )

    def _is_rolled_back(self, put: Record) -> bool:
        return any(
            put.details["run"] <= rollback.details["run"]
            and (rollback.details["step"] is None or rollback.details["step"] < put.step)
            for rollback in self._calls["abandon_steps"]
        )

    def _is_released(self, put: Record, group: str, reader_count: int) -> bool:
        run = int(put.details["run"])
        ranks = {ack.details.get("rank") for ack in self._acks[group, run, put.step]}
        if len(ranks) >= reader_count:
            return True
        commit_count = sum(other.result == "ok" for other in self._puts[run, put.step])
        return (
            bool(self._reports[group, put.step])
            and commit_count < put.details["name_count"]
            and put.step < self._highest_complete_steps.get(run, put.step)
        )

"""Checks the runs of one stream: ids, fences, resume steps and the events of its subscribers."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterator

from history_checker.loss_checks import LossChecker
from history_checker.name_history import NameHistory
from history_checker.records import NEVER, Record, group_records
from history_checker.rules import Rule, Violation

_BEFORE_FIRST_STEP = -NEVER


def _get_step(record: Record) -> int:
    """Return the last step that a begin_run call or a rollback event keeps."""
    step = record.details.get("step")
    return _BEFORE_FIRST_STEP if step is None else int(step)


def _get_run(record: Record) -> int:
    return int(record.details.get("run", 0))


def expand_runs(records: list[Record]) -> Iterator[Record]:
    """Yield the rollback of each begin_run call that can have had one."""
    for call in records:
        if call.operation == "begin_run" and call.result not in ("lost", "retired"):
            yield dataclasses.replace(
                call,
                operation="retire_after_step",
                name=f"{call.name}/*",
                step=_get_step(call),
                return_ns=call.return_ns if call.result == "ok" else NEVER,
            )


class RunOrderChecker:
    """The rules that need only the `calls` of one stream."""

    def __init__(self, calls: list[Record], tolerance_ns: int) -> None:
        self._calls = group_records(calls, lambda call: call.operation)
        self._tolerance_ns = tolerance_ns
        self._begins = [call for call in self._calls["begin_run"] if call.result == "ok"]
        self._runs = {_get_run(call): call for call in self._begins}
        self._puts: defaultdict[tuple[int, int], list[Record]] = group_records(
            filter(Record.can_have_committed, self._calls["put"]),
            lambda put: (_get_run(put), put.step),
        )

    def check_order(self) -> Iterator[Violation]:
        for call in self._begins:
            for other in self._begins:
                is_same_run = other is not call and _get_run(other) == _get_run(call)
                if is_same_run or (
                    _get_run(other) > _get_run(call) and self._precedes(other, call)
                ):
                    yield Violation(Rule.RUN_ORDER, call, other)
        for put in self._calls["put"]:
            yield from self._check_fence(put)

    def check_first_starts(self) -> Iterator[Violation]:
        """After a complete step, only retire_after_step permits a first start."""
        for call in self._begins:
            if _get_step(call) != _BEFORE_FIRST_STEP or self._calls["retire_after_step"]:
                continue
            for run, step in self._puts:
                puts = self._list_completing_puts(run, step)
                if puts and all(self._precedes(put, call) for put in puts):
                    yield Violation(Rule.WRONG_RESUME_STEP, call, puts[0])

    def _precedes(self, first: Record, second: Record) -> bool:
        return first.return_ns + self._tolerance_ns < second.call_ns

    def _list_completing_puts(self, run: int, step: int) -> list[Record]:
        """Return the acknowledged puts of the step if they complete it."""
        puts = [put for put in self._puts[run, step] if put.result == "ok"]
        is_complete = run in self._runs and len(puts) >= self._runs[run].details["name_count"]
        return puts if is_complete else []

    def _check_fence(self, put: Record) -> Iterator[Violation]:
        run = _get_run(put)
        if put.result == "ok":
            for call in self._begins:
                if _get_run(call) > run and self._precedes(call, put):
                    yield Violation(Rule.WRONG_FENCE, put, call)
        elif put.result == "fenced" and (run == 0 or run in self._runs):
            has_successor = any(
                (call.result != "ok" or _get_run(call) > run) and not self._precedes(put, call)
                for call in self._calls["begin_run"]
            )
            if not has_successor:
                yield Violation(Rule.WRONG_FENCE, put)


class RunChecker(RunOrderChecker):
    """`calls` are those of one stream, and `histories` those of its names."""

    def __init__(
        self,
        calls: list[Record],
        histories: dict[str, NameHistory],
        loss_checker: LossChecker,
        tolerance_ns: int,
    ) -> None:
        super().__init__(calls, tolerance_ns)
        self._histories = histories
        self._loss_checker = loss_checker

    def check_runs(self) -> Iterator[Violation]:
        yield from self.check_order()
        for call in self._begins:
            yield from self._check_resume_step(call)
        for call in self._calls["begin_run"]:
            if call.result in ("lost", "retired"):
                yield from self._check_refusal(call)

    def check_events(self, subscribe_calls: dict[tuple[str, int], Record]) -> Iterator[Violation]:
        polls = group_records(self._calls["poll"], lambda poll: (poll.process, poll.subscription))
        for key in polls.keys() & subscribe_calls.keys():
            call = subscribe_calls[key]
            yield from self._check_rollback_order(call, polls[key])
            for poll in polls[key]:
                if poll.kind == "data" and call.details.get("complete_steps"):
                    if not self._can_be_complete(_get_run(poll), poll.step, poll):
                        yield Violation(Rule.ABANDONED_STEP, poll)
                elif poll.kind == "incomplete":
                    put = self._histories[poll.name].first_by_version.get(poll.version)
                    if put and self._list_completing_puts(_get_run(put), put.step):
                        yield Violation(Rule.ABANDONED_STEP, poll, put)

    def _can_be_complete(self, run: int, step: int, call: Record) -> bool:
        if run not in self._runs:
            return True  # Its name_count is unknown.
        names = {put.name for put in self._puts[run, step] if not self._precedes(call, put)}
        return len(names) >= int(self._runs[run].details["name_count"])

    def _check_resume_step(self, call: Record) -> Iterator[Violation]:
        resume_step = _get_step(call)
        steps = [(run, step) for run, step in self._puts if run < _get_run(call)]
        if resume_step != _BEFORE_FIRST_STEP and not any(
            step == resume_step and self._can_be_complete(run, step, call) for run, step in steps
        ):
            yield Violation(Rule.WRONG_RESUME_STEP, call, explanation="It was not complete.")
        for run, step in steps:
            puts = self._list_completing_puts(run, step) if step > resume_step else []
            if puts and not any(self._can_be_unreadable(put, call) for put in puts):
                yield Violation(Rule.WRONG_RESUME_STEP, call, puts[0])

    def _check_refusal(self, call: Record) -> Iterator[Violation]:
        for run, step in self._puts:
            puts = self._list_completing_puts(run, step)
            if puts and all(
                self._precedes(put, call) and not self._can_be_unreadable(put, call) for put in puts
            ):
                yield Violation(Rule.WRONG_RESUME_STEP, call, puts[0])

    def _can_be_unreadable(self, put: Record, call: Record) -> bool:
        """keep_steps is no reason: it retires a step only for a higher, readable one."""
        history = self._histories[put.name]
        policies = history.policies.find_policies(put.call_ns, call.return_ns)
        is_retained = all(policy.keep_steps for policy in policies) and not any(
            other.operation in ("retire", "retire_after_step") and "name_count" not in other.details
            for other in history.records
        )
        return (
            not is_retained and history.get_earliest_retirement(put.version) <= call.return_ns
        ) or self._loss_checker.can_be_lost(history, put.version, put.call_ns, call.return_ns)

    def _check_rollback_order(self, call: Record, polls: list[Record]) -> Iterator[Violation]:
        """Between the data of two runs, each run that began in between has one event."""
        rollback_steps: list[int] = []
        runs = [
            begin
            for run, begin in sorted(self._runs.items())
            if run > 1 and self._precedes(call, begin)
        ]
        # Other rollbacks make the events impossible to attribute.
        if any(
            not self._precedes(other, call) and _get_run(other) not in (1, *map(_get_run, runs))
            for other in self._calls["retire_after_step"]
        ):
            return
        for poll in sorted(polls, key=lambda poll: poll.id):
            if poll.kind == "rollback":
                rollback_steps.append(_get_step(poll))
            known_runs, unknown_runs = runs[: len(rollback_steps)], runs[len(rollback_steps) :]
            if poll.kind == "data":
                run = _get_run(poll)
                is_wrong = any(_get_run(begin) <= run for begin in unknown_runs) or any(
                    _get_run(begin) > run and _get_step(begin) < poll.step for begin in known_runs
                )
            else:
                is_wrong = rollback_steps != list(map(_get_step, known_runs))
            if is_wrong:
                yield Violation(Rule.ROLLBACK_ORDER, poll, call)
                return

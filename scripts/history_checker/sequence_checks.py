"""Checks the puts whose integer sequence is independent of their payload, through rollbacks."""

import itertools
from collections.abc import Iterator

from history_checker.name_history import NameHistory
from history_checker.records import Record, group_records
from history_checker.rules import Rule, Violation


def check_sequences(history: NameHistory) -> Iterator[Violation]:
    """A sequence commits again exactly if a rollback has undone its previous commit."""
    puts = [put for put in history.puts if "sequence" in put.details]
    for sequence, attempts in group_records(puts, lambda put: put.details["sequence"]).items():
        commits = {_find_version(history, put): put for put in attempts}
        for earlier, later in itertools.pairwise(sorted(commits.keys() - {0})):
            if history.get_earliest_rollback(earlier) > history.first_by_version[later].return_ns:
                yield Violation(Rule.DUPLICATE_COMMIT, commits[later], commits[earlier])
        for put in attempts:
            if put.result == "already_exists":
                causes = attempts
            elif put.result == "stale_sequence":
                causes = [other for other in puts if other.details["sequence"] > sequence]
            else:
                continue
            if not any(_can_be_committed(history, other, put) for other in causes):
                yield Violation(Rule.WRONG_SEQUENCE_ERROR, put)


def _find_version(history: NameHistory, put: Record) -> int:
    description = history.first_by_payload.get(put.get_payload_key())
    return description.version if description else 0


def _can_be_committed(history: NameHistory, put: Record, call: Record) -> bool:
    """Return whether `put` can have been committed, and not rolled back, during `call`."""
    return (
        put.can_have_committed()
        and put.call_ns - history.tolerance_ns <= call.return_ns
        and not history.must_be_rolled_back(_find_version(history, put), call.call_ns)
    )

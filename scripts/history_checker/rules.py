"""The rules that a history can violate. docs/guarantees.md relates them to the promises."""

import enum

from history_checker.records import Record


class Rule(enum.Enum):
    VERSION_CHANGED = "P1: one version number has two different contents"
    VERSION_MISSING = "P1: a committed version was reported as not found"
    VERSION_UNREADABLE = "P1: a read failed after every fault had ended"
    UNDER_PROTECTED = "P1: a put was acknowledged with replicas in too few failure domains"
    UNJUSTIFIED_LOSS = "P1, P5: lost was reported within the protection level"
    WRONG_BYTES = "P2, P5: an object differs from the bytes that were put"
    WRONG_VERSION = "P2: a read returned a version that its selector excludes"
    STALE_LATEST = "P2: latest is older than a version that committed before the call"
    EVENT_ORDER = "P3: a subscription repeated or reordered versions"
    EVENT_GAP = "P3: a subscription skipped a version"
    GROUP_GAP = "P3: a member skipped a version that its group had not acknowledged"
    UNEXPECTED_EVENT = "P3: a subscription received an event that it must exclude"
    EARLY_END = "P3: a subscription ended before its stream was closed or deleted"
    EARLY_RETIREMENT = "P4: a version retired before its retention allowed it"
    UNCONSUMED_RETIREMENT = "P4: a step retired without an acknowledgement, a report or a rollback"
    RETIREMENT_UNDONE = "A read that began after a version's retirement returned it"
    LATE_RETIREMENT = "A read returned a version that keep_last had excluded before the call"
    DELETION_UNDONE = "A put is visible both before and after the deletion of its stream"
    PUT_AFTER_CLOSE = "A put that began after the closure of its stream committed"
    WRONG_LISTING = "A listing omits a live name, or has an unordered, repeated or unmatched one"
    WRONG_BACKLOG = "list_unacknowledged differs from the group's live, unacknowledged versions"
    WRONG_PART = "A partial read returned a part that its version lacks, or refused one that it has"
    QUOTA_EXCEEDED = "A put took the live versions of its stream beyond max_bytes"
    INCOMPLETE_STEP = "find_complete_step returned a step that too few names had"
    STALE_STEP = "find_complete_step missed a higher step that was complete throughout the call"
    RUN_ORDER = "Two calls got the same run, or a later call got an earlier run"
    WRONG_FENCE = "A put of a replaced run committed, or one of the current run was fenced"
    WRONG_RESUME_STEP = "begin_run returned an incomplete step, or missed a readable one"
    ROLLBACK_ORDER = "A rollback event is missing, repeated or on the wrong side of a version"
    ABANDONED_STEP = "complete_steps delivered an incomplete step, or withheld a complete one"
    UNCOMMITTED_VISIBLE = "A version is visible whose put failed or had not been called"
    DUPLICATE_COMMIT = "One put or sequence committed twice"
    VERSION_NUMBER_GAP = "A version number exceeds the number of puts that can have committed"
    COMMIT_ORDER = "A put has a lower version than one that preceded it"
    WRONG_SEQUENCE_ERROR = "No other put explains already_exists or stale_sequence"
    UNEXPECTED_ERROR = "A valid call failed with an error that its operation does not have"
    EARLY_TIMEOUT = "A put stopped waiting for capacity, or a get for a version, before its timeout"
    TIMEOUT_IGNORED = "A call returned long after its timeout"


# These conclude from the absence of a record, so they need the files of every process.
RULES_FOR_COMPLETE_HISTORIES = frozenset(
    {
        Rule.GROUP_GAP,
        Rule.EARLY_END,
        Rule.EARLY_RETIREMENT,
        Rule.UNCONSUMED_RETIREMENT,
        Rule.WRONG_LISTING,
        Rule.WRONG_BACKLOG,
        Rule.WRONG_PART,
        Rule.QUOTA_EXCEEDED,
        Rule.INCOMPLETE_STEP,
        Rule.STALE_STEP,
        Rule.WRONG_FENCE,
        Rule.WRONG_RESUME_STEP,
        Rule.ROLLBACK_ORDER,
        Rule.ABANDONED_STEP,
        Rule.UNCOMMITTED_VISIBLE,
        Rule.VERSION_NUMBER_GAP,
        Rule.WRONG_SEQUENCE_ERROR,
    }
)


class Violation:
    """A violated rule, the offending record, and then the records that it contradicts."""

    def __init__(self, rule: Rule, *records: Record | None, explanation: str = "") -> None:
        self.rule = rule
        self.records = [record for record in records if record]
        self.explanation = explanation

    def __str__(self) -> str:
        lines = [f"{self.rule.name} ({self.rule.value}) {self.explanation}", *self.records]
        return "\n    ".join(map(str, lines))

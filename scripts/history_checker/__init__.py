"""Checks a history of client calls against Rostrum's promises. It shares no code with Rostrum."""

from history_checker.checker import CheckOptions, check_history, format_report
from history_checker.records import Record, read_history
from history_checker.rules import Rule, Violation

__all__ = [
    "CheckOptions",
    "Record",
    "Rule",
    "Violation",
    "check_history",
    "format_report",
    "read_history",
]

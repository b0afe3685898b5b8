"""Checks which reads of one array or one byte range are refused. The reader verifies the bytes."""

from collections.abc import Iterator
from typing import Any

from history_checker.name_history import NameHistory
from history_checker.records import Record, group_records
from history_checker.rules import Rule, Violation


def check_parts(history: NameHistory) -> Iterator[Violation]:
    puts = (put for put in history.puts if put.can_have_committed() and "layout" in put.details)
    puts_by_payload = group_records(puts, Record.get_payload_key)

    def explains_result(version: int, read: Record) -> bool:
        description = history.first_by_version.get(version)
        if not description or description.get_payload_key() not in puts_by_payload:
            return True
        # Puts with the same sequence can have different layouts.
        return (read.result == "ok") in {
            _has_part(put.details["layout"], description.size, read.details["part"])
            for put in puts_by_payload[description.get_payload_key()]
        }

    for read in history.reads:
        if "part" not in read.details:
            if (read.operation, read.result) == ("get", "invalid_argument"):
                yield Violation(Rule.UNEXPECTED_ERROR, read)
        elif read.result in ("ok", "invalid_argument"):
            versions = [read.version] if read.version else history.find_selectable_versions(read)
            if not any(explains_result(version, read) for version in versions):
                yield Violation(Rule.WRONG_PART, read)


def _has_part(layout: str | list[str], size: int, part: dict[str, Any]) -> bool:
    if "array" in part:
        return isinstance(layout, list) and part["array"] in layout
    return layout == "bytes" and int(part["offset"] + (part["length"] or 0)) <= size

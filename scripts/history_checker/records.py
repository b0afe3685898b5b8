"""Reads history files (docs/formats/history.md)."""

import bisect
import dataclasses
import json
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar

FORMAT_VERSION = 1
NEVER = 1 << 63  # Later than every recorded time.
_REPLY_MARGIN_NS = 10_000_000

Key = TypeVar("Key")
PayloadKey = tuple[int, int]


@dataclasses.dataclass(slots=True, eq=False)
class Record:
    """A call or a note. The `result` of a call that never returned is "pending"."""

    operation: str
    process: str
    id: int = 0
    call_ns: int = 0
    return_ns: int = NEVER
    result: str = "pending"
    message: str = ""
    name: str = ""
    group: str = ""
    subscription: int = 0
    version: int = 0
    last_version: int = 0
    step: int = 0
    tag: int = 0
    size: int = 0
    checksum: int = 0
    kind: str = ""
    details: dict[str, Any] = dataclasses.field(default_factory=dict)

    def __str__(self) -> str:
        fields = dataclasses.asdict(self).items()
        return json.dumps({key: value for key, value in fields if value and value != NEVER})

    def is_read(self) -> bool:
        return self.operation in ("get", "stat", "list_entry")

    def is_event(self) -> bool:
        return self.operation == "poll" and self.kind in ("data", "retired", "lost", "incomplete")

    def describes_version(self) -> bool:
        """Return whether `step`, `size` and `checksum` are those of the committed `version`."""
        return self.result == "ok" and (
            self.operation == "put" or self.is_read() or self.kind == "data"
        )

    def can_have_committed(self) -> bool:
        results = "ok", "outcome_unknown", "cancelled", "pending"
        return self.operation == "put" and self.result in results

    def get_earliest_expiry(self) -> int:
        """Return when a node may stop waiting, so that its reason arrives before the timeout."""
        return self.call_ns + max(0, int(self.details.get("timeout_ns", 0)) // 2 - _REPLY_MARGIN_NS)

    def get_payload_key(self) -> PayloadKey:
        """Return what identifies a put, and its repetitions, among those of one name."""
        return self.step, self.tag

    def get_client(self) -> tuple[str, int]:
        return self.process, self.details.get("client", 0)

    def get_versions(self) -> range:
        return range(self.version, max(self.version, self.last_version) + 1)


_FIELD_TYPES = {
    field.name: dict if field.name == "details" else field.type
    for field in dataclasses.fields(Record)
}


def parse_record(line: bytes) -> Record:
    fields: dict[str, Any] = {}
    for key, value in json.loads(line).items():
        if key in _FIELD_TYPES:
            if type(value) is not _FIELD_TYPES[key]:
                raise ValueError(f"{key} has the wrong type: {value!r}")
            fields[key] = sys.intern(value) if isinstance(value, str) else value
    record = Record(**fields)
    if record.operation == "configure" and record.version != FORMAT_VERSION:
        raise ValueError(f"format version {record.version} is not {FORMAT_VERSION}")
    return record


def read_file(path: Path) -> Iterator[Record]:
    with path.open("rb") as lines:
        for line_number, line in enumerate(lines, start=1):
            try:
                if line.endswith(b"\n"):
                    yield parse_record(line)
            except (AttributeError, TypeError, ValueError) as error:
                raise ValueError(f"{path}:{line_number}: {error}") from None


def read_history(directories: list[Path]) -> list[Record]:
    """Return one record for each call or note in the files under `directories`."""
    records: list[Record] = []
    for directory in directories:
        if not directory.is_dir():
            raise ValueError(f"{directory} is not a directory")
        for path in sorted(directory.rglob("*.jsonl")):
            # The second line of a call replaces its first.
            records += {record.id: record for record in read_file(path)}.values()
    if not records:
        raise ValueError(f"no history records in {', '.join(map(str, directories))}")
    return records


def group_records(
    records: Iterable[Record], get_key: Callable[[Record], Key]
) -> defaultdict[Key, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[get_key(record)].append(record)
    return groups


def index_subscribe_calls(records: Iterable[Record]) -> dict[tuple[str, int], Record]:
    """Index by what the polls of a subscription have as their `process` and `subscription`."""
    return {(call.process, call.id): call for call in records if call.operation == "subscribe"}


def get_stream(name: str) -> str:
    return name.partition("/")[0]


def match_names(sorted_names: list[str], pattern: str) -> list[str]:
    prefix = pattern.removesuffix("*")
    length = len(prefix) if pattern.endswith("*") else None
    end_index = bisect.bisect_right(sorted_names, prefix, key=lambda name: name[:length])
    return sorted_names[bisect.bisect_left(sorted_names, prefix) : end_index]

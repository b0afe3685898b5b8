"""The values that client calls return."""

from __future__ import annotations

import dataclasses
import json
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from rostrum import _native

DEFAULT_TIMEOUT = 60.0


@dataclasses.dataclass(slots=True, unsafe_hash=True)
class Replica:
    """The location of one protected copy. `rack` is empty if the node has no rack label."""

    node: str
    rack: str


@dataclasses.dataclass(slots=True)
class VersionInfo:
    """A committed version. `size` and `checksum` (CRC-64/XZ) describe its stored bytes."""

    name: str
    version: int
    step: int | None
    size: int
    checksum: int
    attrs: dict[str, Any]
    replicas: list[Replica]


@dataclasses.dataclass(slots=True, eq=False)
class Object(VersionInfo):
    """A verified version. `data` is a memoryview, a NumPy array or a dict of NumPy arrays."""

    data: Any = dataclasses.field(repr=False)


def decode_info_fields(
    info: _native.Info,
) -> tuple[str, int, int | None, int, int, dict[str, Any], list[Replica]]:
    """Return the fields of a VersionInfo."""
    name, version, step, size, checksum, attributes, replicas = info
    attrs = json.loads(attributes) if attributes else {}
    return name, version, step, size, checksum, attrs, [Replica(*replica) for replica in replicas]


def decode_info(info: _native.Info) -> VersionInfo:
    return VersionInfo(*decode_info_fields(info))

"""The values that client calls return."""

from __future__ import annotations

import dataclasses
import json
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, TypeAlias

if TYPE_CHECKING:
    from rostrum import _native

_PUT_PHASES = ("reserve", "write", "order", "replicate", "commit")
DEFAULT_TIMEOUT = 60.0

Protection: TypeAlias = Literal["replicas", "lineage"]


class EventSequence(NamedTuple):
    """Identifies an event's name, version, stream incarnation and group.

    As the `sequence` of a put, each commits once per name, in any order.
    """

    source: int
    origin: int
    number: int


@dataclasses.dataclass(slots=True)
class StreamInfo:
    """The settings of `create_stream` that a stream has now."""

    name: str
    until_consumed: list[str]
    keep_last: int | None
    keep_steps: int | None
    min_age: float | None
    tolerated_failures: int
    durability: Literal["memory", "disk"]
    max_bytes: int | None
    closed: bool


@dataclasses.dataclass(slots=True, unsafe_hash=True)
class Replica:
    """The location of one protected copy. `rack` is empty if the node has no rack label."""

    node: str
    rack: str


@dataclasses.dataclass(slots=True)
class Lineage:
    """How a version was computed: `recipe` applied to the (name, version) pairs in `inputs`.

    `parameters` is stored as JSON. `single_replica`, which is not stored, lets the recipe replace
    all replicas of a put but one. The version then survives its holder only if the recipe is
    deterministic, and a worker survives or restarts.
    """

    recipe: str
    inputs: Sequence[tuple[str, int]] = ()
    parameters: Mapping[str, Any] | None = None
    single_replica: bool = dataclasses.field(default=False, kw_only=True, compare=False, repr=False)


@dataclasses.dataclass(slots=True)
class VersionInfo:
    """A committed version. `size` and `checksum` (CRC-64/XZ) describe its stored bytes.

    `run` is 0 for a version that was put without one. In the result of a put, `timings` has the
    seconds of its phases: "reserve", "write", "order", "replicate" and "commit".
    """

    name: str
    version: int
    step: int | None
    size: int
    checksum: int
    attrs: dict[str, Any]
    replicas: list[Replica]
    lineage: Lineage | None
    protection: Protection
    run: int
    timings: dict[str, float] | None = dataclasses.field(
        default=None, compare=False, repr=False, kw_only=True
    )


@dataclasses.dataclass(slots=True, eq=False)
class Object(VersionInfo):
    """A verified version. `data` is a memoryview, a NumPy array or a dict of NumPy arrays."""

    data: Any = dataclasses.field(repr=False)


def decode_json_object(text: str) -> dict[str, Any]:
    return dict(json.loads(text)) if text else {}


@dataclasses.dataclass(slots=True)
class Backlog:
    """The retained versions that a group has not acknowledged, as (name, versions) in order.

    A deleted stream's version numbers are reused. With this `epoch`, `get` and `ack` cannot reach
    the stream's successor. A backlog whose `epoch` is below `deletion_epoch` is obsolete.
    `pending_ranges` has the live versions whose step is not complete yet, and `incomplete_ranges`
    those whose step never will be.
    """

    ranges: list[tuple[str, range]]
    stream_closed: bool
    epoch: int = dataclasses.field(default=0, compare=False)
    deletion_epoch: int = dataclasses.field(default=0, compare=False)
    pending_ranges: list[tuple[str, range]] = dataclasses.field(default_factory=list, compare=False)
    incomplete_ranges: list[tuple[str, range]] = dataclasses.field(
        default_factory=list, compare=False
    )


@dataclasses.dataclass(slots=True, frozen=True)
class Run:
    """One attempt of a stage. It resumes from `step`, which is None at a first start.

    `names` are those that have `step`, in natural order: "field/2" before "field/10".
    """

    id: int
    step: int | None
    names: list[str] = dataclasses.field(default_factory=list, compare=False, repr=False)


@dataclasses.dataclass(slots=True, frozen=True)
class RunStatus:
    """A stream's current run, and the number of rollbacks that the stream has had."""

    id: int
    step: int | None
    name_count: int
    rollback_count: int


def decode_info_fields(
    info: _native.Info,
) -> tuple[
    str, int, int | None, int, int, dict[str, Any], list[Replica], Lineage | None, Protection, int
]:
    """Return the fields of a VersionInfo."""
    name, version, step, size, checksum, attributes, replicas, lineage, uses_lineage, run, _ = info
    return (
        name,
        version,
        step,
        size,
        checksum,
        decode_json_object(attributes),
        [Replica(*replica) for replica in replicas],
        Lineage(lineage[0], lineage[1], decode_json_object(lineage[2])) if lineage else None,
        "lineage" if uses_lineage else "replicas",
        run,
    )


def decode_info(info: _native.Info) -> VersionInfo:
    timings = None if info[-1] is None else dict(zip(_PUT_PHASES, info[-1], strict=True))
    return VersionInfo(*decode_info_fields(info), timings=timings)

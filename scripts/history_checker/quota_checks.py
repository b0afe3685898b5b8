"""Checks that no put takes the live versions of a stream beyond its max_bytes."""

import dataclasses
import heapq
from collections.abc import Iterable, Iterator

from history_checker.name_history import NameHistory
from history_checker.records import Record
from history_checker.rules import Rule, Violation


@dataclasses.dataclass(frozen=True)
class _LiveVersion:
    """A version that was live from the return of `proof` until at least `retirement_ns`."""

    proof: Record
    retirement_ns: int
    max_bytes: int | None = None  # Set if `proof` is a put that had a quota throughout.


def check_quota(histories: Iterable[NameHistory], tolerance_ns: int) -> Iterator[Violation]:
    """Check the `histories` of all names of one stream."""
    versions = (item for history in histories for item in _list_versions(history))
    live_versions: list[tuple[int, int, _LiveVersion]] = []
    live_bytes = 0
    for index, version in enumerate(sorted(versions, key=lambda item: item.proof.return_ns)):
        # Another put can have taken the share of a version that retired before its put returned.
        if version.retirement_ns <= version.proof.return_ns:
            continue
        heapq.heappush(live_versions, (version.retirement_ns, index, version))
        live_bytes += version.proof.size
        while live_versions and live_versions[0][0] <= version.proof.return_ns:
            live_bytes -= heapq.heappop(live_versions)[2].proof.size
        # This upper bound avoids a sum for each put to a stream that is far below its quota.
        if version.max_bytes is None or live_bytes <= version.max_bytes:
            continue
        total_bytes = sum(
            other.proof.size
            for _, _, other in live_versions
            if _must_count(other, version, tolerance_ns)
        )
        if total_bytes > version.max_bytes:
            explanation = f"{total_bytes} bytes exceed max_bytes {version.max_bytes}."
            yield Violation(Rule.QUOTA_EXCEEDED, version.proof, explanation=explanation)


def _list_versions(history: NameHistory) -> Iterator[_LiveVersion]:
    puts = {put.version: put for put in history.puts if put.result == "ok"}
    for version, proof in (history.first_by_version | puts).items():
        retirement_ns = history.get_earliest_retirement(version)
        max_bytes = history.policies.find_largest_quota(proof.call_ns, proof.return_ns)
        if version not in puts or max_bytes is None:
            yield _LiveVersion(proof, retirement_ns)
            continue
        yield _LiveVersion(proof, retirement_ns, max_bytes)


def _must_count(other: _LiveVersion, version: _LiveVersion, tolerance_ns: int) -> bool:
    """Return whether the quota covers both versions."""
    return other is version or (
        other.proof.return_ns + tolerance_ns < version.proof.call_ns
        or other.max_bytes == version.max_bytes
    )

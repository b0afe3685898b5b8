"""The workloads."""

import dataclasses


@dataclasses.dataclass(frozen=True)
class Case:
    object_bytes: int
    object_count: int  # Per pair, after the warm-up.
    pair_count: int = 1
    # If true, producers put back to back. Otherwise all put at once, when the system is idle.
    is_saturated: bool = False
    warmup_count: int = 3
    # The least time from one burst to the next after the warm-up. Idle CPU time in it counts.
    period_seconds: float = 0

    @property
    def total_count(self) -> int:
        return self.warmup_count + self.object_count


CASES = {
    "4KiB": Case(4096, 300, warmup_count=30),
    "1MB": Case(1_000_000, 200, warmup_count=30),
    "30MB": Case(30_000_000, 30),
    "300MB": Case(300_000_000, 10),
    "aligned": Case(300_000_000, 13, pair_count=8),
    # The ranks, snapshots and period of `rostrum bench campaign`.
    "paced": Case(300_000_000, 3, pair_count=6, period_seconds=5),
    "saturated": Case(300_000_000, 12, pair_count=8, is_saturated=True),
}

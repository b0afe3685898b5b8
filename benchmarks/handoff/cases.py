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

    @property
    def total_count(self) -> int:
        return self.warmup_count + self.object_count


CASES = {
    "4KiB": Case(4096, 300, warmup_count=30),
    "1MB": Case(1_000_000, 200, warmup_count=30),
    "30MB": Case(30_000_000, 30),
    "300MB": Case(300_000_000, 10),
    "aligned": Case(300_000_000, 13, pair_count=8),
    "saturated": Case(300_000_000, 12, pair_count=8, is_saturated=True),
}

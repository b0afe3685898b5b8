"""Plot the --json output of the hand-off benchmark: each bar is a median, with the range.

Usage: python -m handoff.plot RESULTS.json IMAGE
"""

import json
import statistics
import sys
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

SYSTEM_LABELS = {
    "rostrum": "Rostrum",
    "sst": "ADIOS2 SST",
    "mooncake": "Mooncake Store",
    "ray": "Ray",
    "valkey": "Valkey + replica",
    "files": "Synced files",
    "tcp": "Raw TCP",
}
COLORS = {"rostrum": "#1f6fb2", "tcp": "#dddddd"}
PANELS = [
    ("300MB", "p50_ms", "One 300 MB hand-off (ms)"),
    ("aligned", "p99_ms", "8 aligned 300 MB puts, p99 (ms)"),
    ("saturated", "gb_per_s", "8 saturated pairs (GB/s)"),
    ("30MB", "p50_ms", "30 MB (ms)"),
    ("1MB", "p50_ms", "1 MB (ms)"),
    ("4KiB", "p50_ms", "4 KiB (ms)"),
]


def draw_panel(axes: Axes, values_by_system: dict[str, list[float]]) -> None:
    for system, values in values_by_system.items():
        median = statistics.median(values)
        bars = axes.barh(
            SYSTEM_LABELS[system],
            median,
            xerr=[[median - min(values)], [max(values) - median]],
            color=COLORS.get(system, "#9aa5ad"),
            error_kw={"linewidth": 0.8},
        )
        axes.bar_label(bars, [f"{float(f'{median:.3g}'):g}"], padding=3)
    axes.invert_yaxis()
    axes.margins(x=0.18)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    results_path, image_path = sys.argv[1:]
    results = json.loads(Path(results_path).read_text())
    figure = Figure(figsize=(12, 5), layout="constrained")
    grid = figure.subplots(2, 3)
    for axes, (case, metric, title) in zip(grid.flat, PANELS, strict=True):
        systems = [system for system in SYSTEM_LABELS if system in results[case]]
        draw_panel(axes, {system: results[case][system][metric] for system in systems})
        axes.set_title(title, fontsize=10)
    figure.savefig(image_path, dpi=90)


if __name__ == "__main__":
    main()

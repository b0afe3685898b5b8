"""Plot the hand-off times of the campaign: each bar ends at the fastest and the slowest burst.

Usage: python -m full_size.plot docs/figures/full-size.json IMAGE
"""

import json
import sys
from pathlib import Path

from matplotlib.figure import Figure

PANEL_TITLES = {"half": "Half of the hand-offs", "p90": "90%", "last": "The last"}


def main() -> None:
    rows_path, image_path = sys.argv[1:]
    rows = json.loads(Path(rows_path).read_text())
    figure = Figure(figsize=(11, 3.4), layout="constrained")
    grid = figure.subplots(1, len(PANEL_TITLES), sharey=True)
    for axes, (key, title) in zip(grid, PANEL_TITLES.items(), strict=True):
        for row in rows:
            minimum, maximum = row[key]
            color = "#9aa5ad" if row["is_limit"] else "#1f6fb2"
            axes.barh(row["label"], minimum, color=color)
            bars = axes.barh(row["label"], maximum - minimum, left=minimum, color=color, alpha=0.4)
            axes.bar_label(bars, [f"{minimum} to {maximum}"], padding=3)
        axes.set_xlim(0, 58 if key == "last" else 13)
        axes.set_title(title, fontsize=10)
        axes.set_xlabel("Seconds")
        axes.spines[["top", "right"]].set_visible(False)
    grid[0].invert_yaxis()
    figure.suptitle(
        "1,000 nodes on 250 machines. Dark: the fastest burst; light: the slowest", fontsize=11
    )
    figure.savefig(image_path, dpi=90)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Checks recorded client calls (docs/formats/history.md) against docs/guarantees.md.

Exits with 0 if every promise holds, 1 after a violation, and 2 if the history is unreadable.
"""

import argparse
import gc
import sys
from pathlib import Path

from history_checker import CheckOptions, check_history, format_report, read_history


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directories", nargs="+", type=Path, help="searched recursively for *.jsonl files"
    )
    parser.add_argument(
        "--clock-tolerance",
        type=float,
        default=0,
        metavar="SECONDS",
        help="the largest difference between two hosts' clocks (default: 0)",
    )
    parser.add_argument(
        "--tolerated-failures", type=int, default=1, help="the space's setting (default: 1)"
    )
    parser.add_argument(
        "--incomplete",
        action="store_true",
        help="some files are missing or truncated: skip the rules that need every put and ack",
    )
    arguments = parser.parse_args()
    if not 0 <= arguments.clock_tolerance < 1e6:
        parser.error(f"--clock-tolerance {arguments.clock_tolerance} is not between 0 and 1e6")
    options = CheckOptions(
        clock_tolerance_ns=round(arguments.clock_tolerance * 1e9),
        tolerated_failures=arguments.tolerated_failures,
        is_complete=not arguments.incomplete,
    )

    gc.disable()  # Every record stays referenced until the exit.
    try:
        records = read_history(arguments.directories)
    except (OSError, ValueError) as error:
        parser.exit(2, f"error: {error}\n")
    violations = check_history(records, options)
    print(format_report(records, violations))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

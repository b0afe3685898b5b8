"""Keeps the node logs of a failed test, whose directories are about to be deleted."""

import contextlib
import os
import re
from pathlib import Path

from harness import SOURCE_DIRECTORY

OUTPUT_DIRECTORY = SOURCE_DIRECTORY / "build/logs/failed-tests"
MAX_REPORTED_LOGS = 16
REPORTED_LINE_COUNT = 40


def read_logs(directory):
    """Return the content of each *.log file under `directory`, which running nodes still change."""
    contents = {}
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in sorted(names) if name.endswith(".log")):
            with contextlib.suppress(OSError):
                if path.is_file():
                    contents[path] = path.read_bytes()
    return contents


def collect_logs(directories, test_id):
    """Copy the logs in `directories` to OUTPUT_DIRECTORY. Return their ends as report sections."""
    test_directory = OUTPUT_DIRECTORY / re.sub(r"[^\w.]+", "-", test_id)[-200:]
    sections = []
    for directory in directories:
        for path, content in read_logs(directory).items():
            copy = test_directory / path.relative_to(directory.parent)
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
            lines = content.decode(errors="replace").splitlines()
            sections.append((f"End of {path.name}", "\n".join(lines[-REPORTED_LINE_COUNT:])))
    if not sections:
        return []
    return [*sections[:MAX_REPORTED_LOGS], ("Complete logs", str(test_directory))]

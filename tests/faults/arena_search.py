"""Observes from outside how much of an object has reached a node."""

import contextlib
import mmap
import os
from pathlib import Path


def has_bytes(node, content):
    """Return whether the arena of `node` contains the array `content`."""
    for path in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "rostrum-arena" in os.readlink(path):
                with path.open("rb") as file:
                    arena = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
                return arena.find(content.tobytes()) >= 0
    raise AssertionError(f"{node} has no arena")

#!/usr/bin/env python3
"""Runs a test command under CPU load, with its directories on a filesystem that stalls.

The filesystem is a new loop mount, so this needs root. No other filesystem is frozen.
"""

import argparse
import contextlib
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

IMAGE_SIZE = "64G"  # The image is sparse.
STALL_SECONDS = 2


@contextlib.contextmanager
def mount_new_filesystem() -> Iterator[Path]:
    parent = os.environ.get("ROSTRUM_TEST_DIRECTORY", "/var/tmp")
    with tempfile.TemporaryDirectory(prefix="stress-", dir=parent) as directory:
        image, mount_point = Path(directory, "image"), Path(directory, "fs")
        mount_point.mkdir()
        os.chmod(directory, 0o755)  # Some tests run programs as another user.
        mkfs_options = ["-q", "-m", "0", "-E", "lazy_journal_init=1"]
        subprocess.run(["mkfs.ext4", *mkfs_options, image, IMAGE_SIZE], check=True)
        subprocess.run(
            ["mount", "-o", "loop,discard,noinit_itable", image, mount_point], check=True
        )
        try:
            mount_point.chmod(0o1777)
            yield mount_point
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


def stall_filesystem(mount_point: Path) -> None:
    """Block all writes and syncs for STALL_SECONDS."""
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        # fsfreeze acts on the filesystem that contains its argument, whichever that is.
        if os.fstat(descriptor).st_dev == mount_point.parent.stat().st_dev:
            raise RuntimeError(f"{mount_point} is no longer a mount point")
        # In a session of its own, the shell thaws the filesystem even if this process is killed.
        script = f'fsfreeze --freeze "$0" && sleep {STALL_SECONDS} && fsfreeze --unfreeze "$0"'
        command = ["sh", "-c", script, f"/proc/self/fd/{descriptor}"]
        subprocess.run(command, pass_fds=[descriptor], start_new_session=True, check=True)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def start_process(
    command: list[str], environment: dict[str, str]
) -> Iterator[subprocess.Popen[bytes]]:
    """Yield a process that is terminated after the block, or when this process dies."""
    with subprocess.Popen(["setpriv", "--pdeathsig", "TERM", *command], env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--busy-loops", type=int, default=0, help="processes that only use CPU")
    parser.add_argument("--interval", type=float, default=15, help="mean seconds between stalls")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.command:
        parser.error("the command is missing")
    if os.geteuid() != 0:
        parser.error("a loop mount needs root")

    with mount_new_filesystem() as mount_point, contextlib.ExitStack() as cleanup:
        directories = dict.fromkeys(["ROSTRUM_TEST_DIRECTORY", "TMPDIR"], str(mount_point))
        environment = os.environ | directories
        for _ in range(arguments.busy_loops):
            cleanup.enter_context(start_process(["sh", "-c", "while :; do :; done"], environment))
        process = cleanup.enter_context(start_process(arguments.command, environment))
        while True:
            try:
                return process.wait(arguments.interval * random.uniform(0.5, 1.5))
            except subprocess.TimeoutExpired:
                stall_filesystem(mount_point)


if __name__ == "__main__":
    sys.exit(main())

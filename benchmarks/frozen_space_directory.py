#!/usr/bin/env python3
"""Measures hand-offs while the space directory's filesystem is frozen and a shard leader is killed.

It needs root, for a loop mount.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import rostrum
from local_space import LocalSpace, create_argument_parser, report_values

NAME_COUNT = 16  # Enough for every shard.


@contextlib.contextmanager
def start_space_on_loop_mount(arguments: argparse.Namespace) -> Iterator[LocalSpace]:
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        (mount_point := directory / "shared").mkdir()
        subprocess.check_output(["mkfs.ext4", "-q", directory / "image", "256M"])
        subprocess.check_call(["mount", "-o", "loop", directory / "image", mount_point])
        cleanup.callback(subprocess.check_call, ["umount", "--lazy", mount_point])
        options = [
            f"--nodes={arguments.nodes}",
            f"--racks={arguments.racks}",
            "--ram=128MB",
            f"--data-dir={directory}/data",
        ]
        space = LocalSpace(arguments.executable, mount_point / "space", options)
        space.start()
        cleanup.callback(space.run_command, "down", "--discard")
        yield space


def time_hand_offs(
    producer: rostrum.Client, events: rostrum.Subscription, seconds: float
) -> list[float]:
    """Return the milliseconds from the start of each put until the consumer has its bytes."""
    durations: list[float] = []
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        payload = os.urandom(1_000_000)
        start_time = time.monotonic()
        producer.put(f"field/{len(durations) % NAME_COUNT}", payload)
        event = next(iter(events))
        durations.append(1000 * (time.monotonic() - start_time))
        if bytes(event.object.data) != payload:
            raise ValueError(f"version {event.version} of {event.name} has wrong bytes")
        time.sleep(0.02)
    return durations


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.set_defaults(nodes=12, racks=4)
    parser.add_argument("--freeze-seconds", type=float, default=60)
    arguments = parser.parse_args()
    with start_space_on_loop_mount(arguments) as space:
        status = space.wait_for_status(lambda status: not status["problems"])
        leader = status["shards"][0]["leader"]
        others = [node["name"] for node in status["nodes"] if node["name"] != leader]
        timeout = 3 * arguments.freeze_seconds
        producer, consumer = (
            rostrum.connect(space.path, node=name, timeout=timeout) for name in others[:2]
        )
        producer.create_stream("field", keep_last=2)
        with producer, consumer, consumer.subscribe("field/*") as events:
            report_values("Steady hand-off (ms)", time_hand_offs(producer, events, 10))
            subprocess.check_call(["fsfreeze", "--freeze", space.path.parent])
            unfreeze = threading.Timer(
                arguments.freeze_seconds,
                subprocess.check_call,
                [["fsfreeze", "--unfreeze", space.path.parent]],
            )
            unfreeze.start()
            space.signal_nodes([leader], signal.SIGKILL)
            report_values(
                "Hand-off while frozen (ms)",
                time_hand_offs(producer, events, arguments.freeze_seconds),
            )
            unfreeze.join()
        print("False deaths:", sorted(space.list_declared_deaths() - {leader}))


if __name__ == "__main__":
    main()

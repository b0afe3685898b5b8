"""What the timed clients share: the space, the payload and the timer."""

import contextlib
import math
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

import rostrum

LOCAL_NODES = [f"n{index}" for index in range(5)]  # As `rostrum up --nodes` names them.
LISTED_NAME_COUNT = 1000
MAX_REPEAT_COUNT = 51
# Yields the name and the median time in milliseconds of each operation.
Timings = Iterator[tuple[str, float]]


def run_cli(space: Path, *arguments: object) -> None:
    command = ["rostrum", *map(str, arguments), "--space", space]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@contextlib.contextmanager
def start_space(ram_bytes: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as directory:
        space = Path(directory, "space")
        options = "--ram", ram_bytes, "--disk", ram_bytes, "--data-dir", Path(directory, "data")
        run_cli(space, "up", "--nodes", len(LOCAL_NODES), "--tolerated-failures", 2, *options)
        try:
            with rostrum.connect(space) as client:
                client.create_stream("memory", tolerated_failures=1)
                client.create_stream("disk", tolerated_failures=1, durability="disk")
                for index in range(LISTED_NAME_COUNT):
                    client.put_async(f"names/{index}", b"")
                for _ in range(MAX_REPEAT_COUNT):
                    client.put("memory/small", bytes(100))  # For the timed acknowledgements.
            yield space
        finally:
            run_cli(space, "down", "--discard")


class Workload:
    def __init__(self, space: Path, object_bytes: int) -> None:
        self.space = space
        self.file_path = space.with_name("file")
        side = math.isqrt(object_bytes // 4)
        words = np.random.SFC64(0).random_raw(side**2 // 2 + 1)
        self.array = words.view(np.uint32)[: side**2].reshape(side, side)
        self.repeat_count = min(MAX_REPEAT_COUNT, 3 + 1_000_000_000 // object_bytes)

    def time_calls(
        self, function: Callable[[], Any], finish: Callable[[Any], object] = lambda _: None
    ) -> float:
        """Return the median time of `function`. `finish` gets each result, outside the timing."""
        times = []
        for _ in range(self.repeat_count):
            start_time = time.perf_counter()
            result = function()
            times.append(1000 * (time.perf_counter() - start_time))
            finish(result)
            del result
        return statistics.median(times)


def retire_latest(client: rostrum.Client, name: str) -> None:
    client.retire(name, client.stat(name).version)

"""Runs a large space on this host through the command line, for the scale benchmarks."""

import argparse
import contextlib
import datetime
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

STATUS_TIMEOUT_SECONDS = 60

Status = dict[str, Any]


class LocalSpace:
    def __init__(self, executable: Path, path: Path, up_options: list[str]) -> None:
        self.path = path
        self._executable = executable
        self._up_options = up_options

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self._executable), *arguments, f"--space={self.path}"]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.build_command(*arguments), text=True)

    def time_command(self, *arguments: str) -> float:
        start_time = time.monotonic()
        self.run_command(*arguments)
        return time.monotonic() - start_time

    def start(self) -> float:
        """Return the duration of `rostrum up` in seconds."""
        return self.time_command("up", *self._up_options)

    def wait_for_status(
        self,
        condition: Callable[[Status], bool],
        *options: str,
        timeout: float = STATUS_TIMEOUT_SECONDS,
    ) -> Status:
        deadline = time.monotonic() + timeout
        while not condition(status := json.loads(self.run_command("status", "--json", *options))):
            if time.monotonic() > deadline:
                raise TimeoutError(status["problems"][-10:])
            time.sleep(0.25)
        return status

    def read_pid(self, node_name: str) -> int:
        return json.loads((self.path / "contacts" / node_name).read_text())["pid"]

    def signal_nodes(self, node_names: Iterable[str], signal_number: int) -> None:
        for name in node_names:
            os.kill(self.read_pid(name), signal_number)

    def find_log_delays(self, text: str, start_time: float) -> list[float]:
        """Return, for each node that logged `text` after `start_time`, the seconds until it did."""
        delays = []
        for log in self._read_logs():
            timestamps = re.findall(rf"^\[(.*?)\].*{re.escape(text)}", log, re.MULTILINE)
            times = [datetime.datetime.fromisoformat(stamp).timestamp() for stamp in timestamps]
            delays += [log_time - start_time for log_time in times if log_time > start_time][:1]
        return delays

    def list_declared_deaths(self) -> set[str]:
        return set(re.findall(r'declaring node "(\w+)" dead', "".join(self._read_logs())))

    def _read_logs(self) -> list[str]:
        return [path.read_text() for path in (self.path / "logs").iterdir()]


def create_argument_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--racks", type=int, default=25)
    parser.add_argument("--executable", type=Path, default=Path("build/release/bin/rostrum"))
    parser.add_argument("--log-directory", type=Path, help="copy the nodes' logs here at the end")
    return parser


@contextlib.contextmanager
def create_local_space(arguments: argparse.Namespace, *up_options: str) -> Iterator[LocalSpace]:
    """Yield a space that is not started yet, and delete it afterwards, also on SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="rostrum-benchmark-", dir="/var/tmp") as directory:
        options = [f"--nodes={arguments.nodes}", f"--racks={arguments.racks}", *up_options]
        space = LocalSpace(
            arguments.executable,
            Path(directory, "space"),
            [*options, f"--data-dir={directory}/data"],
        )
        try:
            yield space
        finally:
            if arguments.log_directory:
                subprocess.run(
                    ["cp", "-rT", space.path / "logs", arguments.log_directory], check=False
                )
            space.run_command("down", "--discard")


def list_dead_nodes(status: Status) -> set[str]:
    return {node["name"] for node in status["nodes"] if node["state"] == "dead"}


def list_rack(status: Status, rack: str) -> set[str]:
    return {node["name"] for node in status["nodes"] if node["rack"] == rack}


def report_values(label: str, values: Iterable[float]) -> None:
    ordered = sorted(values)
    median = statistics.median(ordered)
    print(f"{label:<46} median {median:9.3f}  max {ordered[-1]:9.3f}  n {len(ordered)}", flush=True)

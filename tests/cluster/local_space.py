"""Spaces that `rostrum up --nodes` starts on this host."""

import contextlib
import json
import os
import signal

import rostrum
from harness import find_processes, format_options, run_cli

DATA = os.urandom(1_000_000)


class LocalSpace:
    """Keyword arguments are options of `up`, with _ for -. The nodes are killed on exit."""

    def __init__(self, directory, **options):
        self.path = directory / "space with blank"
        self.data_directory = directory / "data"
        self._options = {"ram": "16MB", "disk": "64mb"} | options
        self._clients = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def run(self, *arguments, **options):
        return run_cli(*arguments, "--space", self.path, **options)

    def start(self, *arguments, node_count=4, **options):
        up_options = {"nodes": node_count, "data_dir": self.data_directory} | self._options
        return self.run("up", *format_options(**up_options), *arguments, **options)

    def connect(self, node=None, **options):
        """Return a client that is closed with the space."""
        self._clients.append(client := rostrum.connect(self.path, node=node, **options))
        return client

    def list_nodes(self):
        return {
            node["name"]: node for node in json.loads(self.run("status", "--json").stdout)["nodes"]
        }

    def find_processes(self):
        return find_processes(f"--space={self.path}")

    def close(self):
        for client in self._clients:
            with contextlib.suppress(rostrum.Error):  # The failures of abandoned puts.
                client.close(timeout=0)
        kill_space_nodes(self.path)

    def put_object(self):
        with rostrum.connect(self.path, node="n0") as client:
            return client.put("a", DATA)

    def read_object(self):
        with rostrum.connect(self.path) as client:
            return client.get("a", wait=True).data


def open_local_space(directory):
    """Create `directory` if it is missing, and return a LocalSpace in it."""
    directory.mkdir(exist_ok=True)
    return LocalSpace(directory)


def kill_space_nodes(space_path):
    """Kill the nodes that `rostrum up` has started for the space directory `space_path`."""
    for pid in find_processes(f"--space={space_path}"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


@contextlib.contextmanager
def kill_nodes_on_exit(space_path):
    try:
        yield space_path
    finally:
        kill_space_nodes(space_path)

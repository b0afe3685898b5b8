"""Runs a space of real node processes on loopback.

ROSTRUM_TEST_PRESET (release, asan or tsan) selects the build of the nodes and the command line.
ROSTRUM_TEST_DIRECTORY (default /var/tmp) must be on a local disk.
"""

import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import rostrum

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
PRESET = os.environ.get("ROSTRUM_TEST_PRESET", "release")
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build" / PRESET
EXECUTABLE = BUILD_DIRECTORY / "bin" / "rostrum"
TEST_DIRECTORY = os.environ.get("ROSTRUM_TEST_DIRECTORY", "/var/tmp")

# For a test that counts bytes and injects no fault. A node repeats a request on another once the
# first has been silent for a 40th of the failure timeout, which a busy machine can cause.
UNHEDGED_FAILURE_TIMEOUT = "120s"

_CRASH_REPORT = re.compile(
    r"\w+Sanitizer:|runtime error:|invariant violated|terminate called|has the state checksum"
)

# The parent-death signal is tied to the spawning thread, so one long-lived thread spawns them all.
_spawner = concurrent.futures.ThreadPoolExecutor(max_workers=1)


def spawn_process(arguments, **popen_options):
    """Start a process that the kernel kills if the test process dies."""
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
    # The spawning thread may be in another network namespace than the caller.
    namespace = Path("/proc/thread-self").resolve() / "ns/net"
    if not _spawner.submit(namespace.samefile, "/proc/thread-self/ns/net").result():
        command = ["nsenter", f"--net={namespace}", *command]
    return _spawner.submit(subprocess.Popen, command, **popen_options).result()


def format_options(**options):
    """Convert data_dir="x" to --data-dir=x, and True to a bare flag. Omit None and False."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
        if value is not None and value is not False
    ]


def run_program(*arguments, check=True, timeout=300, text=True, **run_options):
    """Run a program, and return its CompletedProcess with captured output."""
    result = subprocess.run(
        list(map(str, arguments)),
        capture_output=True,
        check=False,
        text=text,
        timeout=timeout,
        **run_options,
    )
    report = (
        f"{result.args} exited with {result.returncode}:\n{result.stdout[-4000:]}\n{result.stderr}"
    )
    assert not _CRASH_REPORT.search(str(result.stderr)), report
    assert result.returncode == 0 or (not check and result.returncode > 0), report
    return result


def run_cli(*arguments, **options):
    return run_program(EXECUTABLE, *arguments, **options)


def make_environment(space):
    """Return the environment of a program that uses this build and the space directory `space`."""
    search_path = [EXECUTABLE.parent, Path(sys.executable).parent, os.environ["PATH"]]
    return os.environ | {
        "PATH": os.pathsep.join(map(str, search_path)),
        "PYTHONPATH": str(Path(rostrum.__file__).parents[1]),
        "ROSTRUM_SPACE": str(space),
    }


def find_processes(argument):
    """Return the ids of the processes that have exactly this command-line argument."""
    pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.fsencode(argument) in Path("/proc", name, "cmdline").read_bytes().split(b"\0"):
                pids.append(int(name))
    return pids


def is_process_running(pid):
    """Return False for a process that has exited, also if it is a zombie."""
    return Path(f"/proc/{pid}/cwd").exists()


def capture_error(function, *arguments, **options):
    """Return None if the call succeeds, and otherwise a description of its rostrum.Error."""
    start_time = time.monotonic()
    try:
        function(*arguments, **options)
    except rostrum.Error as error:
        return f"{type(error).__name__} after {time.monotonic() - start_time:.1f} s: {error}"
    return None


def wait_until(condition, timeout=60, description="the condition"):
    """Return the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(0.05)
    return value


def remove_directory(path):
    """Delete a tree in which running or dying processes can still create and delete files."""

    def is_removed():
        shutil.rmtree(path, ignore_errors=True)
        return not path.exists()

    wait_until(is_removed, description=f"the removal of {path}")


class Node:
    """One node. `options` (of `rostrum node`) and `command_prefix` apply at each start."""

    def __init__(self, cluster, name, rack, options):
        self.cluster = cluster
        self.name = name
        self.rack = rack
        self.data_directory = cluster.directory / "data" / name
        self.log_path = cluster.directory / f"{name}.log"
        self.fault_file = cluster.directory / f"{name}.fault"
        self.options = {
            "space": cluster.space,
            "name": name,
            "rack": rack,
            "data_dir": self.data_directory,
        } | options
        self.command_prefix = []
        self.process = None
        self._was_killed = False

    def __repr__(self):
        return f"Node({self.name})"

    @property
    def pid(self):
        return self.process.pid

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def read_log(self):
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def connect(self, **options):
        return self.cluster.connect(self.name, **options)

    def preload_fault_library(self, library, faulty_path="/spill/"):
        """Let `fault_file` select the fault of the files whose path contains `faulty_path`."""
        variables = [f"SPILL_FAULT_FILE={self.fault_file}", f"SPILL_FAULT_PATH={faulty_path}"]
        self.command_prefix += ["env", f"LD_PRELOAD={library}", *variables]

    def start(self, wait=True):
        assert not self.is_running(), f"{self.name} is already running"
        self.check_exit_code()
        command = [*self.command_prefix, EXECUTABLE, "node", *format_options(**self.options)]
        with self.log_path.open("ab") as log:
            self.process = spawn_process(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._was_killed = False
        if wait:
            self.wait_for_state("up")

    def kill(self):
        if self.is_running():
            self._was_killed = True
            self.process.kill()
            self.process.wait()

    def terminate(self):
        """Stop the node cleanly, with SIGTERM."""
        self.process.terminate()
        assert self.wait_for_exit() == 0, self.read_log()

    def wait_for_exit(self, timeout=60):
        """Return the exit code of a node that is expected to exit, and so has not crashed."""
        exit_code = self.process.wait(timeout)
        self.process = None
        return exit_code

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def snapshot_disk(self):
        """Copy the data directory for restart(disk=...). A running node is frozen meanwhile."""
        snapshot = self.cluster.directory / f"{self.name}-snapshot-{time.monotonic_ns()}"
        if was_running := self.is_running():
            self.freeze()
        run_program("cp", "-a", self.data_directory, snapshot)
        if was_running:
            self.resume()
        return snapshot

    def restart(self, disk="kept", wait=True):
        """Kill and start the node. `disk` is "kept", "empty" or a result of snapshot_disk."""
        self.kill()
        # A node that was killed early in a start with an empty disk has no data directory yet.
        if disk != "kept" and self.data_directory.exists():
            shutil.rmtree(self.data_directory)
        if disk not in ("kept", "empty"):
            run_program("cp", "-a", disk, self.data_directory)
        self.start(wait)

    def get_status(self):
        """Return this node's entry in `rostrum status --json`, or None."""
        status = self.cluster.get_status(check=False) or {"nodes": []}
        return next((entry for entry in status["nodes"] if entry["name"] == self.name), None)

    def get_usage(self):
        """Like get_status, but wait until the entry has the node's counters."""

        def get_answered_entry():
            entry = self.get_status()
            return entry if entry and entry["ram_capacity_bytes"] > 0 else None

        return self.cluster.wait_until(get_answered_entry, description=f"the usage of {self.name}")

    def wait_for_port(self):
        """Return the TCP port of the running process, from its contact file."""
        path = self.options["space"] / "contacts" / self.name
        self.cluster.wait_until(
            lambda: path.exists() and json.loads(path.read_text())["pid"] == self.pid
        )
        return json.loads(path.read_text())["endpoint"]["port"]

    def wait_for_state(self, state, timeout=60):
        def has_state():
            entry = self.get_status()
            return entry and entry["state"] == state and (state != "up" or entry["pid"] == self.pid)

        self.cluster.wait_until(has_state, timeout, f"{self.name} to be {state}")

    def check_exit_code(self):
        exit_code = self.process and self.process.poll()
        is_expected = not exit_code or (self._was_killed and exit_code == -signal.SIGKILL)
        assert is_expected, f"{self.name} exited with {exit_code}:\n{self.read_log()[-6000:]}"


class Cluster:
    """Nodes n0, n1, ..., with node i in rack r(i % rack_count), or each in its own failure domain.

    Keyword arguments are options of `rostrum create` or of `rostrum node`, with _ for -.
    """

    def __init__(self, directory, node_count=3, rack_count=0, **options):
        self.directory = Path(directory)
        self.space = self.directory / "space"
        self.nodes = []
        self._clients = []
        self._rack_count = rack_count
        create_help = run_cli("create", "--help").stdout.replace("-", "_")
        settings = {
            name: options.pop(name) for name in list(options) if f"__{name} " in create_help
        }
        self._settings = {"failure_domain": "rack" if rack_count else "node"} | settings
        self._node_options = {"ram": "64MB", "disk": "256MB", "listen": "127.0.0.1"} | options
        for _ in range(node_count):
            self.add_node(start=False)

    def start(self):
        """Run `create`, every node and `init`."""
        self.run_cli("create", *format_options(**self._settings))
        for node in self.nodes:
            node.start(wait=False)
        self.wait_until_ready()
        return self

    def wait_until_ready(self, timeout=120):
        """Run `init`, which also waits for a space whose nodes were all restarted."""
        options = format_options(space=self.space, expect_nodes=len(self.nodes), timeout=timeout)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        with spawn_process([EXECUTABLE, "init", *options], **pipes) as process:
            try:
                self.wait_until(lambda: process.poll() is not None, timeout + 30, "init")
                assert process.returncode == 0, process.stdout.read()
            finally:
                process.kill()

    def add_node(self, rack=None, start=True, **options):
        index = len(self.nodes)
        if rack is None and self._rack_count:
            rack = f"r{index % self._rack_count}"
        node = Node(self, f"n{index}", rack, self._node_options | options)
        self.nodes.append(node)
        if start:
            node.start()
        return node

    def get_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def get_holders(self, info):
        """Return the nodes that hold the replicas of a version."""
        return [self.get_node(replica.node) for replica in info.replicas]

    def connect(self, node=None, **options):
        """Return a client that is closed at the end of the test. `node` is a node name."""
        self._clients.append(client := rostrum.connect(self.space, node=node, **options))
        return client

    def run_cli(self, *arguments, **options):
        return run_cli(*arguments, f"--space={self.space}", **options)

    def get_status(self, node=None, check=True):
        """Return `rostrum status --json`. With check=False, return None if it fails."""
        result = self.run_cli("status", "--json", *format_options(node=node), check=check)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_usage(self):
        """Return a status with every node's counters. Those of a suspect node would be 0."""
        return self.wait_for_status(
            lambda status: all(node["ram_capacity_bytes"] > 0 for node in status["nodes"]),
            description="the usage of every node",
        )

    def wait_until(self, condition, timeout=60, description="the condition"):
        """Like wait_until, but fail as soon as a node crashes."""

        def check_nodes_and_condition():
            for node in self.nodes:
                node.check_exit_code()
            return condition()

        return wait_until(check_nodes_and_condition, timeout, description)

    def wait_for_status(self, predicate, timeout=60, description="the expected status"):
        """Return the first status that satisfies `predicate`."""

        def get_matching_status():
            status = self.get_status(check=False)
            return status if status and predicate(status) else None

        return self.wait_until(get_matching_status, timeout, description)

    def wait_for_complete_status(self, predicate, **options):
        """Like wait_for_status, but skip a status that lacks a shard's counts and recipes."""
        return self.wait_for_status(
            lambda status: all(shard["leader"] for shard in status["shards"]) and predicate(status),
            **options,
        )

    def close(self):
        """End every process, then fail if a node crashed or a sanitizer reported an error."""
        for client in self._clients:
            with contextlib.suppress(rostrum.Error):  # The failures of abandoned puts.
                client.close(timeout=0)
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            log = node.read_log()
            report = _CRASH_REPORT.search(log)
            assert not report, f"{node.name}: {log[max(report.start() - 200, 0) :][:12000]}"
            node.check_exit_code()

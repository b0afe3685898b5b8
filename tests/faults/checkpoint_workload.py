"""Takes checkpoints of a CheckedRun through faults, and compares each restore with the history."""

import collections
import contextlib
import dataclasses
import itertools
import os
import random
import signal
import subprocess
import time

import numpy as np

import pull_workload
import rostrum
import step_workload
import workload
from fault_rounds import TOLERATED_FAILURES
from harness import EXECUTABLE, remove_directory, spawn_process
from history_checker.records import get_stream
from local_space import LocalSpace
from recording_client import HistoryWriter, RecordingClient, check_result

# Its size makes the nodes' workers write and restore every checkpoint.
BULK_STREAM = "bulk"
BULK_VERSION_COUNT = 500
# A lost version would fail every checkpoint, so each stream has replicas.
WORKLOAD_STREAMS = workload.STREAMS | {"scratch": {"keep_last": 10}}
STREAMS = WORKLOAD_STREAMS | {BULK_STREAM: {}, pull_workload.STREAM: pull_workload.SETTINGS}
NEVER = 1 << 63


@dataclasses.dataclass
class RestoredState:
    """The instant of the checkpoint is between `earliest_ns` and `latest_ns`."""

    earliest_ns: int
    latest_ns: int
    steps: dict = dataclasses.field(default_factory=dict)  # By name and version.
    highest_versions: dict = dataclasses.field(default_factory=dict)
    backlog: set = dataclasses.field(default_factory=set)  # Of groups, names and versions.


def put_bulk_versions(run):
    check_result(run.client.create_stream(BULK_STREAM))
    for step in range(1, BULK_VERSION_COUNT + 1):
        check_result(run.client.put(f"{BULK_STREAM}/{step % 50}", step))


def list_children(pids):
    children = []
    for pid in pids:
        with contextlib.suppress(OSError):
            for task in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{task}/children") as file:
                    children += map(int, file.read().split())
    return children


class Checkpointer:
    def __init__(self, run, seed):
        self._run = run
        self._random = random.Random(seed)
        self._history = HistoryWriter(run.directory, "driver-checkpoints")
        self._directory = run.cluster.directory / "checkpoint"
        self.states = []

    def take_checkpoints(self, stopped):
        """After a failure, the directory must still have a checkpoint that restores."""
        earliest_ns = None
        while not stopped.wait(self._random.uniform(0, 3)):
            if earliest_ns and self._random.random() < 0.3:
                remove_directory(self._directory)
                earliest_ns = None
            start_ns = time.time_ns()
            if self._write_checkpoint():
                earliest_ns = start_ns
            if earliest_ns:
                self.states.append(self._restore(RestoredState(earliest_ns, time.time_ns())))

    def _write_checkpoint(self):
        nodes = self._run.cluster.nodes
        command = [*self._random.choice([[], nodes[-1].command_prefix]), EXECUTABLE, "checkpoint"]
        command += [self._directory, f"--space={self._run.cluster.space}"]
        command += self._random.choice([[], ["--stream", *STREAMS]])

        def list_workers():
            return list_children([node.process.pid for node in nodes if node.process])

        return self._run_command("checkpoint", command, list_workers) == 0

    def _restore(self, state):
        directory = self._run.cluster.directory / "restored"
        directory.mkdir()
        with LocalSpace(directory) as space:
            command = [EXECUTABLE, "up", f"--space={space.path}", "--restore", self._directory]
            node_count = 2 * TOLERATED_FAILURES + self._random.choice([2, 3])
            command += [f"--nodes={node_count}", "--ram=32MB", "--disk=4GB"]
            command += ["--data-dir", space.data_directory]

            def list_victims():
                nodes = [pid for pid in space.find_processes() if is_node(pid)]
                workers = list_children(nodes)
                return workers and workers + nodes

            assert self._run_command("restore", command, list_victims) == 0, self._output
            self._read_state(space, state)
        remove_directory(directory)
        return state

    def _run_command(self, operation, command, list_victims):
        """Kill or pause one of `list_victims()` meanwhile, or pause the command."""
        record = self._history.record_call(operation)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        with spawn_process(command, **pipes) as process:
            while process.poll() is None and not list_victims():
                time.sleep(0.01)
            time.sleep(10 ** self._random.uniform(-2, 0))
            victims = list_victims() or []
            kind = self._random.choice(["none", "kill", "pause", "pause_command"])
            if process.poll() is None and victims and kind != "none":
                pid = process.pid if kind == "pause_command" else self._random.choice(victims)
                record["kind"] = f"{kind}_node" if is_node(pid) else kind
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
                    if kind != "kill":
                        time.sleep(self._random.uniform(0, 9))
                        os.kill(pid, signal.SIGCONT)
            self._output = process.communicate(timeout=400)[0]
        record["message"] = self._output
        if process.returncode != 0:
            print(f"{operation} failed: {self._output}")
        record["kind"] = f"{record.get('kind', 'no_fault')}_exit_{process.returncode}"
        self._history.record_return(record, "ok" if process.returncode == 0 else "failed")
        return process.returncode

    def _read_state(self, space, state):
        client = space.connect()
        infos = [info for info in client.list_versions() if get_stream(info.name) in STREAMS]
        for offset in range(0, len(infos), 50):
            batch = infos[offset : offset + 50]
            for info, item in zip(batch, client.get_many(batch, return_errors=True), strict=True):
                if isinstance(item, rostrum.Error):
                    assert isinstance(item, rostrum.RetiredError), item
                    assert "min_age" in STREAMS[get_stream(info.name)], item
                    continue
                RecordingClient(client, self._history, None).verify_object(item.name, item)
                state.steps[item.name, item.version] = item.step
        for stream, settings in STREAMS.items():
            for group in settings.get("until_consumed", []):
                for name, versions in client.list_unacknowledged(f"{stream}/*", group).ranges:
                    state.backlog.update((group, name, version) for version in versions)
        for stream in {get_stream(info.name) for info in client.list()}:
            if stream.startswith(step_workload.STREAM_PREFIX):
                check_newest_step(client, stream)
        # The next version number reveals the highest one, also if that has retired.
        client.update_stream(pull_workload.STREAM, max_bytes=None, force=True)
        for stream, index in itertools.product(STREAMS, range(workload.NAMES_PER_STREAM)):
            name = f"{stream}/{index}"
            state.highest_versions[name] = client.put(name, b"").version - 1


def check_newest_step(client, stream):
    """A run must resume from the newest complete step, which has the elements of one run."""
    with contextlib.suppress(rostrum.NotFoundError):
        step = client.get_step(stream)
        assert np.array_equal(step.read("c"), step_workload.generate_field(step.run, step.step))
        assert client.begin_run(stream, 1).step == step.step


def is_node(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as file:
        return file.read().split(b"\0")[1:2] == [b"node"]
    return False


def check_restored_state(state, records):
    """There must be one instant that follows every included call, and precedes every other."""
    lower_bounds, upper_bounds = [(state.earliest_ns, "start")], [(state.latest_ns, "end")]
    first_calls = collections.defaultdict(lambda: NEVER)
    for record in records:
        if get_stream(record.name) not in STREAMS:
            continue
        if record.operation == "retire":
            key = "retire", record.name, record.version
            first_calls[key] = min(first_calls[key], record.call_ns)
            if record.result == "ok" and key[1:] in state.steps:
                upper_bounds.append((record.return_ns, record))
        elif record.operation == "ack":
            for version in record.get_versions():
                key = record.group, record.name, version
                first_calls[key] = min(first_calls[key], record.call_ns)
                if record.result == "ok" and key in state.backlog:
                    upper_bounds.append((record.return_ns, record))
    for record in records:
        stream, key = get_stream(record.name), (record.name, record.version)
        if stream not in STREAMS or (record.operation, record.result) != ("put", "ok"):
            continue
        highest_version = state.highest_versions.get(record.name, NEVER)
        if record.version > highest_version:
            upper_bounds.append((record.return_ns, record))
            continue
        lower_bounds.append((record.call_ns, record))
        assert state.steps.get(key, record.step) == record.step, record
        settings = STREAMS[stream]
        for group in settings.get("until_consumed", []):
            if (group, *key) in state.backlog:
                assert key in state.steps, f"the backlog has a missing version: {record}"
            else:
                lower_bounds.append((first_calls[(group, *key)], f"the ack of {group}: {record}"))
        if key not in state.steps and not settings:
            lower_bounds.append((first_calls[("retire", *key)], f"the retirement of {record}"))
        if record.version > highest_version - settings.get("keep_last", 0):
            assert key in state.steps, f"the checkpoint lacks {record}"
    included = max(lower_bounds, key=lambda bound: bound[0])
    excluded = min(upper_bounds, key=lambda bound: bound[0])
    assert included[0] <= excluded[0], f"it has {included[1]}, but not {excluded[1]}"

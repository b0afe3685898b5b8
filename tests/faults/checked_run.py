"""Runs the workload on a cluster, injects and records faults, and checks the history."""

import collections
import concurrent.futures
import contextlib
import itertools
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pull_workload
import queue_workload
import stream_workload
import workload
from harness import make_environment, spawn_process
from history_checker import CheckOptions, check_history, format_report, read_history
from recording_client import HistoryWriter, RecordingClient, check_result

# Only a hang exceeds this on an overloaded machine. In seconds.
CALL_TIMEOUT = 30
_RECOVERY_TIMEOUT = 120
_GENERATION_SHIFT = 40
_UNPROTECTED_STREAM_PREFIXES = ("scratch", stream_workload.STREAM_PREFIX)
_ERASED_TIERS = {
    "freeze": "nothing",
    "partition": "nothing",
    "snapshot": "nothing",
    "terminate": "nothing",
    "kill": "memory",
    "wipe": "disk",
    "roll_back": "disk",
    "disk_error": "nothing",
    "damage": "disk",
}


def list_domains(nodes):
    return [node.rack or node.name for node in nodes]


def list_version_numbers(known_versions):
    """Return every number up to the highest known one, except those that a recovery skipped."""
    highest_versions = {version >> _GENERATION_SHIFT: version for version in sorted(known_versions)}
    return [
        version
        for generation, highest_version in highest_versions.items()
        for version in range((generation << _GENERATION_SHIFT) + 1, highest_version + 1)
    ]


class CheckedRun:
    """`client` is for the test's own calls, which become part of the history.

    With `changes_streams`, each worker also runs a poller and the roles of stream_workload.
    With `pulls_backlog`, it also runs those of pull_workload.
    With `uses_queues_and_steps`, it also runs those of queue_workload and step_workload.
    It also runs the ROLES of each module that `role_modules` names.
    """

    def __init__(
        self,
        cluster,
        seed=0,
        call_rate=20,
        call_timeout=CALL_TIMEOUT,
        changes_streams=False,
        pulls_backlog=False,
        uses_queues_and_steps=False,
        role_modules=(),
        streams=workload.STREAMS,
        python=sys.executable,
    ):
        self.cluster = cluster
        self.directory = cluster.directory / "history"
        self.directory.mkdir()
        self.workers = {}
        self._python = python
        self._indexes = itertools.count(1)
        self._config = {"seed": seed, "call_rate": call_rate, "timeout": call_timeout}
        self._config |= {"changes_streams": changes_streams, "pulls_backlog": pulls_backlog}
        self._config["uses_queues_and_steps"] = uses_queues_and_steps
        self._config["role_modules"] = role_modules
        self._abandoned_streams = []
        self.faults = {}
        self._disk_snapshots = {}
        self._initial_status = cluster.get_status()
        self.client = self.connect(cluster.nodes[0])
        for stream, policy in streams.items():
            check_result(self.client.create_stream(stream, **policy))
        if pulls_backlog:
            check_result(self.client.create_stream(pull_workload.STREAM, **pull_workload.SETTINGS))
        if uses_queues_and_steps:
            check_result(
                self.client.create_stream(queue_workload.STREAM, **queue_workload.SETTINGS)
            )

    def connect(self, node, timeout=CALL_TIMEOUT, **options):
        history = HistoryWriter(self.directory, f"driver-{next(self._indexes)}")
        return RecordingClient(node.connect(**options), history, timeout)

    def start_workers(self, nodes):
        for node in nodes:
            index = next(self._indexes)
            paths = {"space": str(self.cluster.space), "history_directory": str(self.directory)}
            second_node = self.cluster.nodes[self.cluster.nodes.index(node) - 1]
            placement = {"index": index, "node": node.name, "second_node": second_node.name}
            config = json.dumps(self._config | paths | placement)
            self.workers[index] = spawn_process(
                [*node.command_prefix, self._python, workload.__file__, config],
                env=make_environment(self.cluster.space),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
        self.wait_for_progress()

    def kill_worker(self, index):
        with self.workers.pop(index) as process:
            process.kill()
        if self._config["changes_streams"]:
            self._abandoned_streams.append(stream_workload.get_stream_name(index))

    def wait_for_progress(self, call_count=5):
        """Wait until each writer and each reader has completed `call_count` more calls."""
        paths = [
            self.directory / f"{role}-{index}.jsonl"
            for index in self.workers
            for role in ("writer", "reader")
        ]
        self._wait_until(lambda: all(map(Path.exists, paths)), "the workers to connect")
        offsets = {path: path.stat().st_size for path in paths}

        def has_progressed(path):
            with path.open("rb") as file:
                file.seek(offsets[path])
                return file.read().count(b'"result": "ok"}') >= call_count

        for path in paths:
            self._wait_until(lambda path=path: has_progressed(path), f"progress of {path.stem}")

    def find_leader(self, shard_index=0):
        status = self.cluster.wait_for_status(
            lambda status: status["shards"][shard_index]["leader"]
        )
        return self.cluster.get_node(status["shards"][shard_index]["leader"])

    def snapshot_disks(self, nodes):
        """Choose the state to which the fault "roll_back" returns."""
        # Copying a directory can freeze its node for longer than the failure timeout.
        if nodes:
            self._record_fault("snapshot", nodes)
        self._disk_snapshots |= {node: node.snapshot_disk() for node in nodes}

    def inject_fault(self, kind, nodes):
        """For the kind "partition", only record that the caller is about to cut off `nodes`."""
        self._record_fault(kind, nodes)
        for node in nodes:
            self.faults[node] = kind
            if kind == "freeze":
                node.freeze()
            elif kind == "terminate":
                node.terminate()
            elif kind != "partition":
                node.kill()

    def stop_nodes_cleanly(self, node=None):
        """Drain `node` and wipe its disk, or else stop the space. Neither counts as a failure."""
        command = ["drain", node.name] if node else ["down"]
        nodes = [node] if node else self.cluster.nodes
        self.record_stop(command[0], nodes)
        self.cluster.run_cli(*command)
        self.wait_for_clean_exits(nodes, "wipe" if node else "terminate")

    def record_stop(self, kind, nodes):
        """Record an interruption that excuses no loss."""
        details = {"domains": [], "stopped_domains": list_domains(nodes)}
        self.client.history.record_note("fault", kind=kind, details=details)

    def wait_for_clean_exits(self, nodes, kind):
        """`end_faults` then restarts `nodes` as after a fault of this `kind`."""
        for node in nodes:
            assert node.wait_for_exit() == 0
            self.faults[node] = kind

    def pause_nodes(self, nodes, duration):
        """A pause that is far below the failure timeout does not count as a failure."""
        self.record_stop("pause", nodes)
        for node in nodes:
            node.freeze()
        time.sleep(duration)
        for node in nodes:
            node.resume()

    @contextlib.contextmanager
    def fail_disk(self, node, fault):
        """`node` must have preloaded the fault library."""
        self._record_fault("disk_error", [node], fault=fault)
        node.fault_file.write_text(fault)
        yield
        node.fault_file.unlink()

    def damage_files(self, node, generator):
        """Overwrite, truncate or delete a third of the spill files and consensus files."""
        self._record_fault("damage", [node])
        paths = [*node.data_directory.rglob("spill/*"), *node.data_directory.rglob("group-*/*")]
        for path in generator.sample(paths, len(paths) // 3):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                file.seek(generator.randint(0, path.stat().st_size) >> generator.choice([0, 6]))
                file.write(generator.randbytes(16))
                generator.choice([file.flush, file.flush, file.truncate, path.unlink])()

    def end_faults(self):
        """Resume or restart the failed nodes, without waiting for them."""
        while self.faults:
            node, kind = self.faults.popitem()
            if kind == "freeze":
                node.resume()
            elif kind == "roll_back":
                node.restart(self._disk_snapshots[node], wait=False)
                shutil.rmtree(self._disk_snapshots.pop(node))
            elif kind != "partition":
                node.restart("empty" if kind == "wipe" else "kept", wait=False)

    def recover_space(self, allow_loss=False):
        self.end_faults()
        self.wait_for_repair(allow_loss)
        while self._abandoned_streams:
            self.client.delete_stream(self._abandoned_streams.pop())

    def wait_for_repair(self, allow_loss=False):
        """Wait until failed nodes are dead, the rest up, and every replica and voter restored."""
        self._wait_for_status(lambda status: self._is_repaired(status, allow_loss), "the repair")
        self.client.history.record_note("repair" if self.faults else "recovery")

    def wait_until_survivable(self, failed_node):
        """Wait until `status` shows the fault of `failed_node`, and survives further failures."""

        def is_survivable(status):
            [entry] = (entry for entry in status["nodes"] if entry["name"] == failed_node.name)
            if failed_node.fault_file.exists():
                is_known = any(f'node "{entry["name"]}"' in text for text in status["problems"])
            elif failed_node in self.faults:
                is_known = entry["state"] != "up"
            else:
                is_known = entry["pid"] == failed_node.pid
            return is_known and status["survivable_failures"] == status["tolerated_failures"]

        self._wait_for_status(is_survivable, "survivable_failures to be restored")
        self.client.history.record_note("repair")

    def finish_and_check(self, allow_unavailable=False):
        """Stop the load, read every version, and check the history. Return its records.

        Without `allow_unavailable`, no call with the long timeout may have timed out.
        """
        self._stop_workers()
        self._audit_versions()
        records, violations = self._check_history()
        report = format_report(records, violations)
        print(report)
        assert not violations, report
        timed_out = [
            str(record)
            for record in records
            if record.result in ("unavailable", "outcome_unknown", "backpressure")
            and record.details.get("timeout_ns", 0) >= CALL_TIMEOUT * 1e9
        ]
        assert allow_unavailable or not timed_out, "\n".join(timed_out[:10])
        return records

    def close(self):
        """With ROSTRUM_TEST_ARTIFACTS set, copy the history and the logs to that directory."""
        for index in list(self.workers):
            self.kill_worker(index)
        if artifacts := os.environ.get("ROSTRUM_TEST_ARTIFACTS"):
            destination = Path(artifacts, self.cluster.directory.name)
            ignore = shutil.ignore_patterns(
                "data", "space", "*-snapshot-*", "hosts", "spill", "checkpoint", "restored"
            )
            shutil.copytree(self.cluster.directory, destination, ignore=ignore)
            print(f"The history and the logs are in {destination}")

    def _record_fault(self, kind, nodes, **details):
        details |= {
            "nodes": [node.name for node in nodes],
            "domains": list_domains(nodes),
            "erases": _ERASED_TIERS[kind],
        }
        self.client.history.record_note("fault", kind=kind, details=details)

    def _check_history(self):
        records = read_history([self.directory])
        options = CheckOptions(tolerated_failures=self._initial_status["tolerated_failures"])
        return records, check_history(records, options)

    def _is_repaired(self, status, allow_loss):
        failed_names = {node.name for node in self.faults}
        voter_count = len(self._initial_status["controller"]["voters"])
        # The status omits a drained node until it has joined again.
        listed_names = {entry["name"] for entry in status["nodes"]}
        return (
            all(node.name in listed_names | failed_names for node in self.cluster.nodes)
            and all(
                entry["state"] == "dead"
                if entry["name"] in failed_names
                else (entry["state"], entry["pid"])
                == ("up", self.cluster.get_node(entry["name"]).pid)
                for entry in status["nodes"]
            )
            and all(
                group["leader"]
                and len(group["voters"]) == voter_count
                and failed_names.isdisjoint(group["voters"])
                for group in [status["controller"], *status["shards"]]
            )
            and status["versions"]["under_protected"] == 0
            # The history check decides on the streams that can have tolerated_failures=0.
            and all(
                allow_loss or name.startswith(_UNPROTECTED_STREAM_PREFIXES) or stream["lost"] == 0
                for name, stream in status["streams"].items()
            )
        )

    def _wait_for_status(self, predicate, description):
        statuses = [None]
        observer = next(node for node in self.cluster.nodes if node not in self.faults)

        def has_status():
            statuses[0] = self.cluster.get_status(observer.name, check=False)
            return statuses[0] and predicate(statuses[0])

        try:
            self._wait_until(has_status, description)
        except AssertionError as error:
            raise AssertionError(f"{error}; the last status: {statuses[0]}") from None

    def _wait_until(self, condition, description):
        def check_workers_and_condition():
            for index, process in self.workers.items():
                assert not process.poll(), f"worker {index} exited with {process.returncode}"
            return condition()

        try:
            self.cluster.wait_until(check_workers_and_condition, _RECOVERY_TIMEOUT, description)
        except AssertionError:
            # Files that grow while they are read would contradict each other.
            for process in self.workers.values():
                process.send_signal(signal.SIGUSR1)  # It prints its stacks, and ends.
                process.send_signal(signal.SIGCONT)
                process.wait()
            print(format_report(*self._check_history()))
            raise

    def _stop_workers(self):
        processes = self.workers.values()
        outputs = [process.stdout for process in processes]
        for process in processes:
            process.stdin.close()
        self._wait_until(
            lambda: len(select.select(outputs, [], [], 0)[0]) == len(outputs), "the writers to stop"
        )
        for stream in workload.STREAMS:
            check_result(self.client.close_stream(stream))
        if self._config["uses_queues_and_steps"]:
            self._drain_queue()
        self._wait_until(
            lambda: all(process.poll() == 0 for process in processes), "the subscriptions to end"
        )

    def _drain_queue(self):
        """Release the parked versions until both groups have acknowledged every version."""

        def is_drained():
            self.cluster.run_cli("group", "retry", queue_workload.RETRY_GROUP)
            return not any(
                check_result(self.client.list_unacknowledged(queue_workload.PATTERN, group))[
                    "details"
                ]["ranges"]
                for group in queue_workload.SETTINGS["until_consumed"]
            )

        self._wait_until(is_drained, "the groups to acknowledge every task")
        check_result(self.client.close_stream(queue_workload.STREAM))

    def _audit_versions(self):
        known_versions = collections.defaultdict(set)
        for record in read_history([self.directory]):
            if record.name and record.operation in ("put", "get", "stat", "poll"):
                known_versions[record.name].add(record.get_versions()[-1])

        def audit_name(name, node):
            client = self.connect(node)
            with contextlib.closing(client.client):
                latest_version = client.get(name, is_audit=True).get("version", 0)
                for version in list_version_numbers(known_versions[name] | {latest_version}):
                    if client.get(name, version=version, is_audit=True)["result"] == "unavailable":
                        break

        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(executor.map(audit_name, known_versions, itertools.cycle(self.cluster.nodes)))

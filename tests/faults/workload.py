"""The load on one node: a process with one thread, client and history file for each role.

The writers and readers stop at the end of the standard input. The process then prints a line, and
exits when its subscriptions have ended.
"""

import collections
import contextlib
import faulthandler
import importlib
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import traceback
from pathlib import Path

import numpy as np

import pull_workload
import queue_workload
import rostrum
import step_workload
import stream_workload
from recording_client import PUT_LAYOUTS, HistoryWriter, RecordingClient, generate_payload

STREAMS = {
    "archive": {},
    "model": {"keep_last": 1},
    "frame": {"keep_last": 30},
    "feature": {"keep_last": 20},
    "checkpoint": {"keep_last": 30, "durability": "disk"},
    "recent": {"keep_last": 2, "min_age": 3.0},
    "scratch": {"keep_last": 10, "tolerated_failures": 0},
    "task": {"until_consumed": ["analysis"]},
    "snapshot": {"until_consumed": ["analysis", "training"], "keep_last": 1},
}
GROUP_PATTERNS = {"analysis": ["task/*", "snapshot/*"], "training": ["snapshot/*"]}
SEQUENCED_STREAM = "snapshot"
LINEAGE_STREAM = "feature"
NAMES_PER_STREAM = 8
ARCHIVED_VERSION_COUNT = 50
PUT_METHODS = list(PUT_LAYOUTS)


class Role:
    """One thread's client. It reconnects at random, and so returns to its node after a failover."""

    def __init__(self, config, role_name):
        self.config = config
        process = f"{role_name}-{config['index']}"
        self.random = random.Random(f"{config['seed']} {process}")
        history = HistoryWriter(Path(config["history_directory"]), process)
        self.client = RecordingClient(self.connect(timeout=300), history, config["timeout"])

    def connect(self, timeout):
        shared_memory = self.random.random() < 0.8
        return rostrum.connect(
            self.config["space"], self.config["node"], timeout, shared_memory=shared_memory
        )

    def reconnect(self):
        with contextlib.suppress(rostrum.UnavailableError):
            self.client.replace_client(self.connect(timeout=0.2))

    def iterate_until(self, stopped):
        while not stopped.wait(self.random.expovariate(self.config["call_rate"])):
            if self.random.random() < 0.01:
                self.reconnect()
            self.choose_timeout()
            yield

    def choose_timeout(self):
        """A short timeout expires at a random stage of the call."""
        is_short = self.random.random() < 0.1
        short_timeout = 10 ** self.random.uniform(-3.5, 0)
        self.client.timeout = short_timeout if is_short else self.config["timeout"]

    def choose_name(self, streams):
        weights = [1 / (index + 1) ** 1.5 for index in range(NAMES_PER_STREAM)]
        [index] = self.random.choices(range(NAMES_PER_STREAM), weights)
        return f"{self.random.choice(sorted(streams))}/{index}"


def write_versions(role, stopped):
    """Put to names that every other writer also uses."""
    steps = itertools.count((role.config["index"] << 32) + 1)
    for _ in role.iterate_until(stopped):
        name = role.choose_name(STREAMS.keys() - {SEQUENCED_STREAM, LINEAGE_STREAM})
        methods = ["async"] * role.random.choice([0, 0, 0, 3]) + [role.random.choice(PUT_METHODS)]
        completions = [role.client.start_put(name, next(steps), method) for method in methods]
        for record in [complete_put() for complete_put in reversed(completions)]:
            if name.startswith("archive/") and record.get("version", 0) > ARCHIVED_VERSION_COUNT:
                role.client.retire(name, record["version"] - ARCHIVED_VERSION_COUNT)


def write_sequences(role, stopped):
    """Derive the sequence from the clock, so that several processes put the same one."""
    for _ in role.iterate_until(stopped):
        name, step = role.choose_name([SEQUENCED_STREAM]), time.time_ns() // 100_000_000
        for _ in range(3):
            method = role.random.choice(PUT_METHODS)
            result = role.client.put(name, step, method=method, has_sequence=True)["result"]
            if result not in ("unavailable", "outcome_unknown") and role.random.random() < 0.9:
                break
            role.choose_timeout()


def write_derived_versions(role, stopped):
    """Serve a recipe, and put its outputs. Their inputs retire before or after them."""

    def regenerate_payload(inputs, parameters):
        for item in inputs:
            role.client.verify_object(item.name, item)
        return generate_payload(**parameters).data

    # Only a worker with shared memory counts as being in a failure domain.
    recipe_client = rostrum.connect(role.config["space"], role.config["node"], timeout=300)
    recipe_client.register_recipe("regenerate", regenerate_payload)
    steps = itertools.count((role.config["index"] << 32) + (1 << 31))
    for _ in itertools.islice(role.iterate_until(stopped), 0, None, 2):
        record = role.client.put(role.choose_name(["archive", "frame", "recent"]), next(steps))
        for step in itertools.islice(steps, role.random.choice([1, 1, 2])):
            if record["result"] == "ok":
                parameters = {"name": role.choose_name([LINEAGE_STREAM]), "step": step}
                inputs = [(record["name"], record["version"])]
                lineage = rostrum.Lineage("regenerate", inputs, parameters, single_replica=True)
                record = role.client.put(**parameters, lineage=lineage)
    recipe_client.close(timeout=3)  # It would otherwise wait 60 s for the replicas of lost outputs.


def read_versions(role, stopped):
    """Use every selector, and verify views again after retirements, reconnections and failures."""
    seen = collections.defaultdict(lambda: {"version": 1, "step": 1})
    views = collections.deque()
    for _ in role.iterate_until(stopped):
        name = role.choose_name(STREAMS)
        version = max(1, seen[name]["version"] + 2 - int(role.random.expovariate(0.1)))
        selectors = [{"version": version}, {"newer_than": version}, {"step": seen[name]["step"]}]
        [selector] = role.random.choices([{}, *selectors], [5, 3, 1, 1])
        if role.client.timeout < 0.1 and role.random.random() < 0.5:
            selector["wait"] = True
        copy = role.random.random() < 0.5
        if not selector and role.random.random() < 0.2:
            record = role.client.stat(name)
        else:
            record = role.client.get(name, copy=copy, **selector)
        if not (result := record.pop("object", None)):
            continue
        seen[name] = max(seen[name], record, key=lambda record: record["version"])
        if not copy:
            views.append(result)
        elif isinstance(result.data, np.ndarray):
            role.client.get(name, out=np.zeros_like(result.data), version=result.version)
        if len(views) > 8:
            role.client.verify_object(views[0].name, views.popleft())


def poll_model(role, stopped):
    """Repeat one lookup until it succeeds, so that the nodes combine it with other workers'."""
    version = 0
    for _ in role.iterate_until(stopped):
        version = role.client.get("model/0", newer_than=version).get("version", version)


def consume_events(role, stopped, group=""):
    """Subscribe until the streams end. Before they close, resubscribe at random without an ack."""
    while True:
        patterns = GROUP_PATTERNS.get(group) or [
            f"{role.random.choice(list(STREAMS))}/*",
            role.choose_name(STREAMS),
        ]
        start = "earliest" if group else role.random.choice(["earliest", "latest"])
        subscription = role.client.subscribe(patterns, group, start, role.random.random() < 0.5)
        if subscription["result"] == "ok":
            with subscription["handle"]:
                if poll_subscription(role, stopped, subscription) == "end":
                    return
        role.choose_timeout()
        role.reconnect()


def poll_subscription(role, stopped, subscription):
    while True:
        poll = role.client.poll(subscription, timeout=role.random.choice([0.002, 1, 1, 1]))
        if poll.get("kind") == "end" or (not stopped.is_set() and role.random.random() < 0.003):
            return poll.get("kind")
        while poll["event"] and subscription["group"]:
            role.choose_timeout()
            if role.client.ack_event(poll)["result"] == "ok":
                break
            time.sleep(0.02)


def run_role(config, role_name, function, *arguments):
    try:
        function(Role(config, role_name), *arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def main():
    config = json.loads(sys.argv[1])
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR1, chain=True)
    stopped = threading.Event()
    # An import holds the GIL, so it must not delay the calls of running roles.
    extensions = list(map(importlib.import_module, config["role_modules"]))

    def start_role(role_name, function, *arguments, node=config["node"]):
        arguments = config | {"node": node}, role_name, function, stopped, *arguments
        thread = threading.Thread(target=run_role, args=arguments)
        thread.start()
        return thread

    start_role("subscriber", consume_events)
    for group in GROUP_PATTERNS:
        start_role(group, consume_events, group)
    threads = [
        start_role("writer", write_versions),
        start_role("sequencer", write_sequences),
        start_role("deriver", write_derived_versions),
        start_role("reader", read_versions),
    ]
    if config["changes_streams"]:
        node = config["second_node"]
        threads += [
            start_role("poller", poll_model),
            start_role("owner", stream_workload.run_stream_lifetimes),
            start_role("visitor", stream_workload.make_concurrent_calls, list(STREAMS), node=node),
            start_role("follower", stream_workload.follow_stream, node=node),
        ]
    if config["pulls_backlog"]:
        backlogs = [(item, group) for group, items in GROUP_PATTERNS.items() for item in items]
        if config["changes_streams"]:
            stream = stream_workload.get_stream_name(config["index"])
            backlogs += [(f"{stream}/*", stream_workload.GROUP)] * len(backlogs)
        threads += [
            start_role("filler", pull_workload.fill_quota),
            start_role("puller", pull_workload.pull_backlog, backlogs),
            start_role("waiter", pull_workload.wait_for_versions, list(STREAMS)),
            start_role("slicer", pull_workload.read_parts, list(STREAMS)),
        ]
    step_readers = []
    if config["uses_queues_and_steps"]:
        stream, node = step_workload.StepStream(config["index"]), config["second_node"]
        start_role("batcher", queue_workload.consume_in_batches)
        start_role("retrier", queue_workload.consume_with_retries)
        threads += [
            start_role("burster", queue_workload.put_bursts),
            start_role("tasker", queue_workload.put_tasks),
            start_role("stepper", step_workload.produce_steps, stream),
            start_role("viewer", step_workload.read_newest_steps, stream, node=node),
        ]
        step_readers = [
            start_role(
                f"stepreader{index}",
                step_workload.consume_steps,
                stream,
                *arguments,
                node=[config["node"], node][index % 2],
            )
            for index, arguments in enumerate(step_workload.SUBSCRIPTIONS)
        ]
    threads += [start_role(*role) for module in extensions for role in module.ROLES.items()]
    sys.stdin.read()
    stopped.set()
    for thread in threads + step_readers:
        thread.join()
    if step_readers:
        start_role("stepchecker", step_workload.check_consumed_steps, stream).join()
    print("stopped", flush=True)


if __name__ == "__main__":
    main()

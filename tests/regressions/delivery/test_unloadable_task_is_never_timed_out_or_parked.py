"""A task that a worker cannot load frees its slot, and is parked in the end."""

import json
import subprocess
import sys

import pytest

from harness import make_environment, wait_until

WORKER = """
import resource, sys, time
import rostrum

client = rostrum.connect(shared_memory=sys.argv[1] == "shared_memory")
options = {"max_in_flight": 1, "ack_timeout": 600, "copy": True}
options["max_deliveries"] = int(sys.argv[2]) or None
with client.subscribe("task/*", group="workers", **options) as subscription:
    size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (size + 80_000_000,) * 2)
    deadline = time.monotonic() + 40
    has_put = False
    while time.monotonic() < deadline:
        try:
            event = subscription.poll(30)
        except rostrum.Error as error:
            print(error, file=sys.stderr)
            if sys.argv[3] == "exit":
                raise
            event = None
        if event:
            event.ack()
            print(event.name)
        if sys.argv[3] == "exit" or (event and event.name == "task/small"):
            break
        if not has_put:
            has_put = client.put("task/small", b"x")
"""


def start_queue(start_cluster):
    cluster = start_cluster(3, ram="400MB", disk="1GB")
    client = cluster.connect()
    client.create_stream("task", until_consumed=["workers"])
    client.put("task/large", bytes(120_000_000))
    return cluster


def run_worker(cluster, *arguments):
    command = [sys.executable, "-c", WORKER, *arguments]
    environment = make_environment(cluster.space)
    return subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=90, check=False
    )


@pytest.mark.parametrize("transport", ["shared_memory", "tcp"])
@pytest.mark.parametrize("max_deliveries", ["2", "0"])
def test_worker_receives_the_next_task(start_cluster, transport, max_deliveries):
    result = run_worker(start_queue(start_cluster), transport, max_deliveries, "continue")
    assert "cannot load" in result.stderr
    assert "task/small" in result.stdout.split()


def test_task_that_ends_each_worker_is_parked(start_cluster):
    """As in the loop of task-queues.md, the error of `poll` ends the worker."""
    cluster = start_queue(start_cluster)
    results = [run_worker(cluster, "shared_memory", "2", "exit") for _ in range(2)]
    assert all("cannot load" in result.stderr for result in results)
    command = ["group", "show", "workers", "--json"]
    wait_until(lambda: json.loads(cluster.run_cli(*command).stdout)["parked_count"] == 1)

"""A forked child does not count its parent's events against `max_in_flight`."""

import subprocess
import sys

from harness import make_environment

WORKER = """
import os
import rostrum

client = rostrum.connect()
client.create_stream("task", until_consumed=["workers"])
for index in range(20):
    client.put(f"task/{index}", b"x")
subscription = client.subscribe("task/*", group="workers", max_in_flight=1)
assert subscription.poll(30)
if os.fork() == 0:
    print(subscription.poll(30) is not None, flush=True)
    os._exit(0)
os.wait()
"""


def test_child_receives_a_task_while_its_parent_holds_one(start_cluster):
    cluster = start_cluster(3, ram="64MB")
    command = [sys.executable, "-c", WORKER]
    output = subprocess.check_output(command, env=make_environment(cluster.space), text=True)
    assert output.strip() == "True"

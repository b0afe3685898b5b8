"""`up` starts a removed node that has rejoined by itself."""

import json
import os
import signal

import rostrum
from harness import wait_until
from local_space import open_local_space
from versions import read_or_get_error

PAUSED_NAMES = {"n3", "n4"}


def pause_until_dead(space, name, removes_node):
    pid = space.list_nodes()[name]["pid"]
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: space.list_nodes()[name]["state"] == "dead")
    if removes_node:
        space.run("node-remove", name)
    os.kill(pid, signal.SIGCONT)

    def has_settled():
        status = json.loads(space.run("status", "--json").stdout)
        is_up = any(node["name"] == name and node["state"] == "up" for node in status["nodes"])
        return status["survivable_failures"] == 1 and (is_up or pid not in space.find_processes())

    wait_until(has_settled)


def check_resume(disk_directory, removes_nodes):
    with open_local_space(disk_directory / "job") as space:
        space.start("--failure-timeout=2s", "--shards=1", node_count=5)
        with rostrum.connect(space.path, node="n3") as client:
            for name in sorted(PAUSED_NAMES):
                pause_until_dead(space, name, removes_nodes)
            payloads = {f"data/{index}": os.urandom(100_000) for index in range(40)}
            for name, payload in payloads.items():
                client.put(name, payload)
        space.run("down")
        space.run("up")
        with rostrum.connect(space.path) as client:
            results = {name: read_or_get_error(client, name) for name in payloads}
    failures = {name: result for name, result in results.items() if result != payloads[name]}
    assert not failures, f"{len(failures)} of {len(payloads)} versions are unreadable"


def test_up_resumes_with_the_versions_of_rejoined_nodes(disk_directory):
    check_resume(disk_directory, removes_nodes=True)

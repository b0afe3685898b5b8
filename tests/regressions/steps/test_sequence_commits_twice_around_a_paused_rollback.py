"""A rollback whose caller pauses never forgets the sequence of a put that it keeps."""

import signal
import subprocess
import sys
import time

import pytest

import rostrum
from harness import make_environment, spawn_process

CALLER = """
import rostrum
client = rostrum.connect(node="n0")
print(flush=True)
input()
try:
    client.retire_after_step("field/*", 0)
except rostrum.UnavailableError:
    print("failed", flush=True)
"""


def check_sequence_commits_once(start_cluster, keep_last):
    cluster = start_cluster(3, failure_timeout="20s")
    producer = cluster.connect("n0")
    producer.create_stream("field", keep_last=keep_last)
    leaders = {shard["leader"] for shard in cluster.get_status()["shards"]}
    leader = cluster.get_node(min(leaders - {"n0"}))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    environment = make_environment(cluster.space)
    caller = spawn_process([sys.executable, "-c", CALLER], env=environment, **pipes)
    caller.stdout.readline()

    # A short pause of a leader only lets the signal arrive between the call's two requests.
    leader.freeze()
    caller.stdin.write(b"\n")
    caller.stdin.flush()
    time.sleep(0.1)
    caller.send_signal(signal.SIGSTOP)
    leader.resume()
    time.sleep(6)
    for step in (1, 2):
        producer.put("field/0", b"state", step=step, sequence=step)
    was_rolled_back = producer.get_run("field").rollback_count > 0
    caller.send_signal(signal.SIGCONT)
    has_failed = caller.stdout.readline() == b"failed\n"
    assert caller.wait(60) == 0
    assert producer.get_run("field").rollback_count == int(not has_failed)
    if not list(producer.list_versions("field/*")):
        assert not has_failed and not was_rolled_back
        pytest.skip("the caller was paused before its call began")

    with pytest.raises((rostrum.AlreadyExistsError, rostrum.StaleSequenceError)):
        producer.put("field/0", b"state", step=1, sequence=1)


def test_sequence_of_a_retired_version_commits_once(start_cluster):
    check_sequence_commits_once(start_cluster, keep_last=1)

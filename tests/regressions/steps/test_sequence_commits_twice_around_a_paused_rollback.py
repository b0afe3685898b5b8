"""A sequence commits twice, although no rollback has undone its first put.

Trigger: the caller of `retire_after_step` pauses for more than a quarter of `failure_timeout`.
Meanwhile a producer puts sequences 1 and 2, and `keep_last` retires the first. The rollback keeps
the second, because it was put after the call began, but forgets the sequence of the first.

Cause: RollBackHistory (src/directory/state/name_rollback.cc) exempts only live versions. After the
hold has expired, Client::RetireAfterStep repeats the rollback with its first log times.
"""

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
client.retire_after_step("field/*", 0)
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
    assert producer.get_run("field").rollback_count == 0, "the call has ended before the pause"
    caller.send_signal(signal.SIGCONT)
    assert caller.wait(60) == 0
    assert producer.get("field/0").step == 2, "the call did not begin before the puts"

    with pytest.raises((rostrum.AlreadyExistsError, rostrum.StaleSequenceError)):
        producer.put("field/0", b"state", step=1, sequence=1)


@pytest.mark.xfail(strict=False)
def test_sequence_of_a_retired_version_commits_once(start_cluster):
    check_sequence_commits_once(start_cluster, keep_last=1)

"""A `retire_after_step` whose caller pauses retires a version that was put after the call began.

The shards hold that version's event for only a quarter of `failure_timeout`. Once a subscriber has
received it, they refuse the rollback. Client::RetireAfterStep (src/client/client.cc) then begins
again with new log times, which no longer exempt the version.
"""

import signal
import subprocess
import sys
import time

import pytest

import rostrum
from harness import make_environment, spawn_process

pytestmark = pytest.mark.tmpfs

CALLER = """
import contextlib, rostrum
client = rostrum.connect(node="n0")
print(flush=True)
input()
with contextlib.suppress(rostrum.UnavailableError):  # A failure without effect is correct.
    client.retire_after_step("field/*", 0)
"""


@pytest.mark.xfail(reason="the call begins again with new log times", raises=rostrum.RetiredError)
def test_put_during_a_paused_rollback_stays(start_cluster):
    cluster = start_cluster(3, failure_timeout="20s")
    producer = cluster.connect("n0")
    subscription = producer.subscribe("field/*")
    leaders = {shard["leader"] for shard in cluster.get_status()["shards"]}
    leader = cluster.get_node(min(leaders - {"n0"}))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    environment = make_environment(cluster.space)
    with spawn_process([sys.executable, "-c", CALLER], env=environment, **pipes) as caller:
        try:
            caller.stdout.readline()
            # A short pause of a leader lets the signal arrive between the call's two requests.
            leader.freeze()
            caller.stdin.write(b"\n")
            caller.stdin.flush()
            time.sleep(0.1)
            caller.send_signal(signal.SIGSTOP)
            leader.resume()
            time.sleep(0.5)
            producer.put("field/0", b"new", step=1)
            if subscription.poll(0.5):
                pytest.skip("no rollback held the event, so the call had not begun")
            subscription.poll(30)
            caller.send_signal(signal.SIGCONT)
            assert caller.wait(60) == 0
        finally:
            caller.kill()
    assert producer.get("field/0", version=1).data == b"new"

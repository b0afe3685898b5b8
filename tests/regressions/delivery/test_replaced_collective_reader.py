"""A replaced reader of a collective step group must not replace its successors."""

import signal
import subprocess
import sys

import pytest

from harness import make_environment, spawn_process

READER_PROGRAM = """
import rostrum
steps = rostrum.connect().subscribe_steps("field", "analysis", reader=(0, 2))
step = steps.poll(60)
print(step.step, flush=True)
input()
try:
    step.ack()
except rostrum.FencedError:
    print("fenced")
"""


@pytest.mark.parametrize("new_size", [2, 3])
def test_frozen_reader_stays_replaced_after_a_change_of_leader(start_cluster, new_size):
    cluster = start_cluster(3, shards=1)
    client = cluster.connect()
    client.create_stream("field", until_consumed=["analysis"])
    run = client.begin_run("field", name_count=1)
    for number in (1, 2):
        client.put("field/0", {"x": number}, number, run=run.id)
    with spawn_process(
        [sys.executable, "-c", READER_PROGRAM],
        env=make_environment(cluster.space),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as old_reader:
        try:
            assert old_reader.stdout.readline() == b"1\n"
            old_reader.send_signal(signal.SIGSTOP)
            readers = [
                client.subscribe_steps("field", "analysis", reader=(rank, new_size))
                for rank in range(new_size)
            ]
            steps = [reader.poll(60) for reader in readers]
            cluster.get_node(cluster.get_status()["shards"][0]["leader"]).restart()
            # With the same size, only its rank's successor can fence the old reader.
            if new_size == 2:
                readers[0].poll(60).ack()
            old_reader.send_signal(signal.SIGCONT)
            output, _ = old_reader.communicate(b"\n", timeout=120)
        finally:
            old_reader.kill()
    if new_size == 2:
        assert output == b"fenced\n"
    for step in reversed(steps):
        assert next(client.list_versions("field/*")).step == 1
        step.ack()
    assert 1 not in [info.step for info in client.list_versions("field/*")]

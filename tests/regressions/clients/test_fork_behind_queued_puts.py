"""A fork while the client's socket is full keeps its views only until the child exits."""

from client_programs import run_script

SCRIPT = """
import json, os, signal, sys, time
import numpy as np
import rostrum

arguments = json.loads(sys.argv[1])
client = rostrum.connect(node="n0")
client.create_stream("field", keep_last=1)
client.create_stream("probe", keep_last=1)

def put_field(step):
    client.put("field/0", np.full(500_000, step), timeout=20)  # 4 MB

def fork_behind_queued_puts():
    os.kill(arguments["node_pid"], signal.SIGSTOP)
    for index in range(16):
        client.put_async(f"probe/{index}", np.ones(7000))
    time.sleep(0.1)  # A background thread sends them.
    pid = os.fork()
    if pid != 0:
        os.kill(arguments["node_pid"], signal.SIGCONT)
    return pid
"""

RELEASING_PARENT = """
for step in range(20):
    put_field(step)
    view = client.get("field/0", copy=False)
    read_end, write_end = os.pipe()
    pid = fork_behind_queued_puts()
    if pid == 0:
        os.read(read_end, 1)
        os._exit(0 if (view.data == step).all() else 1)
    del view
    client.flush()
    for _ in range(3):
        put_field(-1)
    os.write(write_end, b"x")
    assert os.waitpid(pid, 0)[1] == 0
client.put("model/0", bytes(24_000_000), timeout=10)  # It exceeds the disk.
print(json.dumps(step))
"""

EXITING_PARENT = """
put_field(7)
view = client.get("field/0", copy=False)
parent_pid = os.getpid()
if fork_behind_queued_puts() != 0:
    os._exit(0)
while os.getppid() == parent_pid:
    time.sleep(0.01)
for _ in range(20):
    put_field(-1)
print(json.dumps(np.unique(view.data).tolist()))
"""


def run_rank(start_cluster, script):
    cluster = start_cluster(1, tolerated_failures=0, ram="48MB", disk="16MB", failure_timeout="20s")
    return run_script(cluster, SCRIPT + script, node_pid=cluster.nodes[0].pid)


def test_released_views_free_the_arena(start_cluster):
    assert run_rank(start_cluster, RELEASING_PARENT) == 19


def test_view_outlasts_a_parent_that_exits_before_its_socket_drains(start_cluster):
    assert run_rank(start_cluster, EXITING_PARENT) == [7]

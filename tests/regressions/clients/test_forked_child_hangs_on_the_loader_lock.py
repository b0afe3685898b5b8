"""A child that is forked while another thread connects hangs in its first call, beyond any timeout.

Trigger: one thread connects and closes clients, and the main thread forks, as a DataLoader or a
multiprocessing pool does. The child's first `get` never returns, and only SIGKILL ends it.

Cause: StartBackgroundThread (src/client/background_thread.cc) calls dl_iterate_phdr for each new
thread, without excluding a fork. glibc does not reset that function's lock in the child, whose own
StartBackgroundThread then waits for it, with the signals blocked.
"""

import pytest

from client_programs import run_script

SCRIPT = """
import json, os, select, signal, sys, threading, time
import rostrum

client = rostrum.connect()
client.put("model", b"x")
is_done = threading.Event()

def use_clients():
    while not is_done.is_set():
        if json.loads(sys.argv[1])["connects"]:
            rostrum.connect().close()
        else:
            client.get("model")

threads = [threading.Thread(target=use_clients) for _ in range(3)]
for thread in threads:
    thread.start()
fork_count, has_hung = 0, False
deadline = time.monotonic() + 30
while not has_hung and time.monotonic() < deadline:
    fork_count += 1
    if (pid := os.fork()) == 0:
        client.get("model", timeout=5)
        os._exit(0)
    descriptor = os.pidfd_open(pid)
    has_hung = not select.select([descriptor], [], [], 15)[0]
    if has_hung:
        os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    os.close(descriptor)
is_done.set()
print(json.dumps([fork_count, has_hung]))
"""


def check_children_return(start_cluster, connects):
    fork_count, has_hung = run_script(start_cluster(3), SCRIPT, connects=connects)
    assert not has_hung, f"the get of child {fork_count} has not returned 10 s after its timeout"


@pytest.mark.xfail(strict=False)
def test_children_return_beside_threads_that_connect(start_cluster):
    check_children_return(start_cluster, connects=True)

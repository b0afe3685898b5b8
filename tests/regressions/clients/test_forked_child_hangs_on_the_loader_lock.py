"""A forked child works although another thread of its parent held the dynamic loader's lock."""

from client_programs import run_script

SCRIPT = """
import ctypes, json, os, select, signal, sys, threading
import rostrum

client = rostrum.connect()
name = json.loads(sys.argv[1])["stream"]
client.put(name, b"x")
client.get(name)
is_locked, has_forked = threading.Event(), threading.Event()

@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)
def hold_loader_lock(*_):
    is_locked.set()
    has_forked.wait()
    return 1

threading.Thread(target=ctypes.CDLL(None).dl_iterate_phdr, args=(hold_loader_lock, None)).start()
is_locked.wait()
if (pid := os.fork()) == 0:
    client.get(name)
    os._exit(0)
has_forked.set()
if not select.select([os.pidfd_open(pid)], [], [], 70)[0]:
    os.kill(pid, signal.SIGKILL)
print(os.waitpid(pid, 0)[1])
"""


def test_child_gets_an_object(shared_cluster, stream):
    assert run_script(shared_cluster, SCRIPT, stream=stream) == 0

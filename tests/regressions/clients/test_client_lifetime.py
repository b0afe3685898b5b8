"""Clients and subscriptions work as copies, as temporaries, and without a working directory."""

import multiprocessing
import pickle
import sys

import pytest

import rostrum
from harness import PRESET, make_environment, run_program
from local_space import open_local_space


def check_put_is_cancelled(client):
    with pytest.raises(rostrum.CancelledError):
        client.put("model", b"previous campaign")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_copies_of_a_client_do_not_join_the_space_that_replaces_theirs(disk_directory):
    with open_local_space(disk_directory / "job") as space:
        space.start(node_count=3)
        with rostrum.connect(space.path) as client:
            space.run("down", "--discard")
            space.start(node_count=3)
            context = multiprocessing.get_context("fork")
            child = context.Process(target=check_put_is_cancelled, args=[client])
            child.start()
            child.join()
            assert child.exitcode == 0
            check_put_is_cancelled(pickle.loads(pickle.dumps(client)))


def test_unpickled_client_uses_another_node(start_cluster):
    cluster = start_cluster(3)
    client = cluster.connect("n2", timeout=15)
    client.put("data", b"value")
    cluster.get_node("n2").kill()
    with pickle.loads(pickle.dumps(client)) as copy:
        assert copy.get("data").data == b"value"


def test_connect_in_a_deleted_working_directory(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    tmp_path.rmdir()
    rostrum.connect(shared_cluster.space).close()
    with pytest.raises(rostrum.InvalidArgumentError, match="working directory"):
        rostrum.connect("relative")


def test_poll_of_a_temporary_subscription_returns_the_event(shared_cluster, stream):
    client = shared_cluster.connect()
    client.put(stream, b"value")
    event = client.subscribe(stream).poll(30)  # An assert statement would keep the subscription.
    assert event is not None


def test_worker_finishes_its_puts_if_finalizers_follow_the_threads(shared_cluster, stream):
    """Python 3.13 ends a worker in this order, which the script imposes on every version."""
    script = """
import multiprocessing.util, os, sys, threading, rostrum

def put_versions():
    for step in range(100):
        client.put_async(sys.argv[1], bytes(100_000))
    threading._shutdown()
    multiprocessing.util._exit_function()
    os._exit(0)

client = rostrum.connect()
client.create_stream(sys.argv[1], keep_last=1, durability="disk")
multiprocessing.get_context("fork").Process(target=put_versions).start()
"""
    run_program(sys.executable, "-c", script, stream, env=make_environment(shared_cluster.space))
    assert shared_cluster.connect().stat(stream).version == 100


def test_version_that_cannot_be_allocated_blocks_no_other_name(start_cluster):
    if PRESET != "release":
        pytest.skip("sanitizers need an unlimited address space")
    script = """
import resource, rostrum

client = rostrum.connect()
client.put("data/large", bytes(100_000_000))
subscription = client.subscribe("data/*")
limit = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + 50_000_000
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
event = None
while event is None:
    try:
        event = subscription.poll()
    except rostrum.Error as error:
        assert "data/large" in str(error)
        client.put("data/small", b"x")
assert event.name == "data/small"
"""
    cluster = start_cluster(1, tolerated_failures=0, ram="300MB")
    run_program(sys.executable, "-c", script, env=make_environment(cluster.space), timeout=60)

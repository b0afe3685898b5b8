"""`begin_run` keeps a complete step whose lost version a worker can still regenerate."""

import sys
import threading
import time

import pytest

import rostrum
from harness import capture_error, make_environment, spawn_process
from recipes import put_until_lineage, repeat_bytes

LINEAGE = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)


def repeat_bytes_slowly(inputs, parameters):
    time.sleep(0.5)
    return repeat_bytes(inputs, parameters)


def check_step_is_kept(start_cluster, worker_timeout):
    cluster = start_cluster(4, worker_timeout=worker_timeout, failure_timeout="2s")
    client, rank = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", b"a")
    client.create_stream("field", until_consumed=["analysis"])
    environment = make_environment(cluster.space) | {"PYTHONPATH": ":".join(sys.path)}
    workers = [spawn_process([sys.executable, __file__, node], env=environment) for node in "12"]
    try:
        put_until_lineage(cluster, rank, "field/probe", b"aaa", LINEAGE)
        client.retire_all("field/*")
        run = client.begin_run("field", name_count=2)
        for step, lineage in [(100, None), (200, LINEAGE)]:
            client.put("field/0", b"state", step=step, run=run.id)
            info = rank.put("field/1", b"aaa", step=step, lineage=lineage, run=run.id)
        assert info.protection == "lineage"
    finally:
        for worker in workers:
            worker.kill()
    cluster.get_node("n3").restart()
    cluster.wait_until(lambda: "Lost" in str(capture_error(client.get, "field/1", timeout=1)))

    with pytest.raises(rostrum.LostError, match="worker"):
        client.begin_run("field", name_count=2)
    for node in ("n1", "n2"):
        cluster.connect(node).register_recipe("expand", repeat_bytes_slowly)
    error = capture_error(client.begin_run, "field", name_count=2)  # The worker is still computing.
    assert error is None or "Lost" in str(error)
    cluster.wait_until(lambda: capture_error(client.get, "field/1", timeout=1) is None)
    assert client.begin_run("field", name_count=2).step == 200
    assert client.get("field/0", step=200).data == b"state"


def test_begin_run_keeps_the_step(start_cluster):
    check_step_is_kept(start_cluster, worker_timeout="4s")


if __name__ == "__main__":
    worker_client = rostrum.connect(node=f"n{sys.argv[1]}")
    worker_client.register_recipe("expand", repeat_bytes_slowly)
    threading.Event().wait()

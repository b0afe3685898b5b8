"""`rostrum run` starts a command that may be the only worker for its lost resume step."""

import sys
import threading

import rostrum
from harness import EXECUTABLE, capture_error, make_environment, run_program, spawn_process
from recipes import put_until_lineage, repeat_bytes

LINEAGE = rostrum.Lineage("expand", [("input/0", 1)], single_replica=True)


def check_run_starts_its_command(start_cluster):
    cluster = start_cluster(4, worker_timeout="4s", failure_timeout="2s")
    client, rank = cluster.connect("n0"), cluster.connect("n3")
    client.put("input/0", b"a")
    client.create_stream("field", until_consumed=["analysis"])
    environment = make_environment(cluster.space) | {"PYTHONPATH": ":".join(sys.path)}
    workers = [spawn_process([sys.executable, __file__, node], env=environment) for node in "12"]
    try:
        put_until_lineage(cluster, rank, "field/probe", b"aaa", LINEAGE)
        client.retire_all("field/*")
        run = client.begin_run("field", name_count=1)
        for step, lineage in [(100, None), (200, LINEAGE)]:
            rank.put("field/0", b"aaa", step=step, lineage=lineage, run=run.id)
    finally:
        for worker in workers:
            worker.kill()
    cluster.get_node("n3").restart()
    cluster.wait_until(lambda: "Lost" in str(capture_error(client.get, "field/0", timeout=1)))
    command = [EXECUTABLE, "run", "--stream=field", "--name-count=1", "--"]
    run_program(*command, sys.executable, __file__, "1", "stage", env=environment, timeout=60)
    assert client.get_run("field").step == 200


def test_run_starts_the_command_that_has_the_recipe(start_cluster):
    check_run_starts_its_command(start_cluster)


if __name__ == "__main__":
    worker_client = rostrum.connect(node=f"n{sys.argv[1]}")
    worker_client.register_recipe("expand", repeat_bytes)
    if len(sys.argv) == 2:
        threading.Event().wait()

"""Versions keep one replica without end, because another stream's regenerations keep failing.

Trigger: two campaigns share a recipe's name. One failure takes campaign A's outputs and ends its
job, and takes one of campaign B's two workers. B's other worker raises for A's parameters. A's
versions are reported as lost after `worker_timeout`, but are still tried again.

Cause: RecipeMonitor::PollRecipe (src/directory/lineage/leader/recipe_monitor.cc) delays conversions
while RecipeStatus::has_regenerations is set, which covers every stream of the recipe and also the
attempts that Regenerator repeats for lost versions.
"""

import sys
import threading
import time

import pytest

import rostrum
from harness import make_environment, spawn_process
from recipes import put_until_lineage

OUTPUT_COUNT = 100


def compute_output(campaign, inputs, parameters):
    time.sleep(0.05)
    return bytes(inputs[0].data) * parameters[f"factor_of_{campaign}"]


def put_outputs(cluster, campaign, node):
    producer = cluster.connect(node)
    lineage = rostrum.Lineage("expand", [("input/0", 1)], {f"factor_of_{campaign}": 3})
    put_until_lineage(cluster, producer, f"{campaign}/0", b"aaa", lineage)
    for _ in range(OUTPUT_COUNT):
        producer.put(f"{campaign}/0", b"aaa", lineage=lineage)


def check_protection_is_restored(start_cluster, first_campaign_node):
    cluster = start_cluster(5, worker_timeout="10s")
    client = cluster.connect("n0")
    client.put("input/0", b"a")
    environment = make_environment(cluster.space) | {"PYTHONPATH": ":".join(sys.path)}
    workers = {
        (campaign, node): spawn_process([sys.executable, __file__, campaign, node], env=environment)
        for campaign, node in [("a", "n3"), ("a", "n4"), ("b", "n1"), ("b", "n4")]
    }
    try:
        put_outputs(cluster, "a", first_campaign_node)
        put_outputs(cluster, "b", "n2")
        cluster.get_node("n4").kill()
        for key in [("a", "n3"), ("a", "n4"), ("b", "n4")]:
            workers[key].kill()

        deadline = time.monotonic() + 70
        while count := sum(len(info.replicas) < 2 for info in client.list_versions("b/*")):
            assert time.monotonic() < deadline, f"{count} versions of b still have one replica"
            time.sleep(1)
    finally:
        for worker in workers.values():
            worker.kill()


@pytest.mark.xfail(strict=False)
def test_other_stream_takes_replicas(start_cluster):
    check_protection_is_restored(start_cluster, first_campaign_node="n4")


if __name__ == "__main__":
    worker_client = rostrum.connect(node=sys.argv[2])
    worker_client.register_recipe("expand", lambda *task: compute_output(sys.argv[1], *task))
    threading.Event().wait()

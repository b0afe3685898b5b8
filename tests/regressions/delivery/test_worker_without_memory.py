"""A worker that cannot load a stream's inputs does not count for it."""

import contextlib
import subprocess
import sys

import rostrum
from harness import make_environment, spawn_process

OUTPUT_DATA = bytes(200_000)

WORKER = f"""
import resource, sys
import rostrum

client = rostrum.connect(node=sys.argv[1])
client.register_recipe("head", lambda inputs, _: bytes(inputs[0].data[:{len(OUTPUT_DATA)}]))
headroom = int(sys.stdin.readline())
limit = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize() + headroom
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
print(flush=True)
sys.stdin.read()
"""


def test_outputs_take_replicas(start_cluster):
    cluster = start_cluster(5, ram="300MB", disk="1GB")
    client, producer = cluster.connect("n0"), cluster.connect("n4")
    client.put("input/small", bytes(300_000))
    client.put("input/large", bytes(120_000_000))

    def put_output(size_class):
        lineage = rostrum.Lineage("head", [(f"input/{size_class}", 1)], single_replica=True)
        return producer.put(f"{size_class}/0", OUTPUT_DATA, lineage=lineage)

    options = {"env": make_environment(cluster.space), "text": True}
    options |= {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with contextlib.ExitStack() as cleanup:
        command = [sys.executable, "-c", WORKER]
        workers = [spawn_process([*command, node], **options) for node in ("n1", "n2")]
        for worker in workers:
            cleanup.enter_context(worker)
            cleanup.callback(worker.kill)
        cluster.wait_until(lambda: put_output("small").protection == "lineage")
        for worker in workers:
            print(80_000_000, file=worker.stdin, flush=True)
            worker.stdout.readline()

        info = put_output("large")
        cluster.wait_until(lambda: len(client.stat(info.name).replicas) == 2)

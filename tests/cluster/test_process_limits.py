"""A node at a limit of the operating system refuses work, and never exits (I12)."""

import concurrent.futures
import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

import rostrum
from backpressure import UNDECIDED_ERRORS
from harness import PRESET, make_environment, spawn_process
from mounts import make_cgroup_prefix, start_in_cgroups
from payloads import MIB, check_payload, put_payload
from versions import check_versions, put_versions, wait_for_problem, wait_for_protection

needs_release_build = pytest.mark.skipif(
    PRESET != "release", reason="a sanitizer multiplies memory"
)

ALLOCATE_MEMORY = """
import sys, time
blocks = [(b"x" * 2**20, time.sleep(0.02)) for _ in range(40)]
print("allocated", flush=True)
sys.stdin.read()
"""


def test_clients_beyond_the_descriptor_limit_are_refused(create_cluster):
    cluster = create_cluster(3, ram="16MiB")
    for node in cluster.nodes:
        node.command_prefix = ["prlimit", "--nofile=256"]
    client = cluster.start().connect("n0")
    idle_clients = []
    with pytest.raises(rostrum.UnavailableError, match="limit of 256 open files"):
        for _ in range(256):
            idle_clients.append(cluster.connect("n0", timeout=3))
    assert len(idle_clients) > 100
    assert any("ulimit -Hn" in problem for problem in cluster.get_status("n0")["problems"])

    infos = [put_payload(client, f"data/{step}", step, MIB) for step in range(40)]
    for info in infos:
        check_payload(client, info)
    assert cluster.nodes[0].get_usage()["disk_used_bytes"] > 0
    for idle_client in idle_clients:
        idle_client.close()
    check_payload(cluster.connect("n0"), infos[0])


def test_space_with_more_peers_than_descriptors_serves_every_node(create_cluster):
    cluster = create_cluster(40, rack_count=4, ram="16MB", shards=1)
    for node in cluster.nodes:
        node.command_prefix = ["prlimit", "--nofile=160"]
    cluster.start()
    for node in cluster.nodes:
        with node.connect() as client:
            check_versions(client, put_versions(client, node.name, count=4))
    wait_for_problem(cluster, "limit of 160 open files")
    assert all(node.is_running() for node in cluster.nodes)


def test_nodes_that_cannot_start_threads_spill_vote_and_flush(create_cluster):
    cluster = create_cluster(6, ram="16MiB", shards=1, failure_timeout="2s")
    with start_in_cgroups(cluster, "pids", "pids.max", "max") as cgroups:
        for cgroup in cgroups:
            (cgroup / "pids.max").write_text("1")
        client = cluster.connect()
        infos = [put_payload(client, f"data/{step}", step, 4 * MIB) for step in range(16)]
        wait_for_problem(cluster, "cannot start a thread")
        voter = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
        voter.kill()
        wait_for_protection(cluster, [voter])
        for info in infos:
            check_payload(client, info)
        for node, cgroup in zip(cluster.nodes, cgroups, strict=True):
            if PRESET == "asan":  # LeakSanitizer starts a thread at exit.
                (cgroup / "pids.max").write_text("max")
            if node is not voter:
                node.terminate()


@needs_release_build
def test_small_objects_get_backpressure_before_the_memory_limit(create_cluster):
    cluster = create_cluster(3, ram=None)
    with start_in_cgroups(cluster, "memory", "memory.limit_in_bytes", 192 * MIB):
        client = cluster.connect("n0")

        def put_until_refused(name):
            producer = cluster.connect()
            with pytest.raises(rostrum.BackpressureError):
                while True:
                    futures = [producer.put_async(name, bytes(10), timeout=3) for _ in range(64)]
                    for future in futures:
                        with contextlib.suppress(*UNDECIDED_ERRORS):
                            future.result()

        names = [f"data/{index}" for index in range(16)]
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(put_until_refused, names))
        assert all(node.is_running() for node in cluster.nodes)
        wait_for_problem(cluster, "memory limit")
        assert cluster.get_status()["versions"]["live"] > 20_000
        assert all(client.get(name, version=1).data == bytes(10) for name in names)
        client.create_stream("output", keep_last=1)
        assert client.put("output/0", b"next stage").version == 1


@needs_release_build
def test_application_that_exceeds_the_memory_limit_is_killed_before_its_node(create_cluster):
    cluster = create_cluster(3, ram=None)
    with start_in_cgroups(cluster, "memory", "memory.limit_in_bytes", 512 * MIB) as cgroups:
        client = cluster.connect("n0")
        infos = [put_payload(client, f"data/{index}", 1, MIB) for index in range(20)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        # Each rank is much smaller than the arena, and none has connected.
        ranks = [
            spawn_process(
                [*make_cgroup_prefix(cgroup), sys.executable, "-c", ALLOCATE_MEMORY], **pipes
            )
            for cgroup in cgroups
            for _ in range(12)
        ]
        outputs = [rank.stdout.readline() for rank in ranks]
        for rank in ranks:
            rank.communicate()
        assert outputs.count(b"") >= len(cgroups)
        assert all(node.is_running() for node in cluster.nodes)
        for info in infos:
            check_payload(client, info)


@pytest.mark.parametrize(("variable", "min_score"), [("", 500), ("900", 900)])
def test_client_raises_its_oom_score_above_the_node(shared_cluster, variable, min_score):
    script = "import rostrum; rostrum.connect(); print(open('/proc/self/oom_score_adj').read())"
    environment = make_environment(shared_cluster.space) | {"ROSTRUM_OOM_SCORE_ADJ": variable}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment)
    assert int(output) >= min_score
    assert int(Path(f"/proc/{shared_cluster.nodes[0].pid}/oom_score_adj").read_text()) < int(output)

"""A node's memory, descriptors and files stay within their limits.

ROSTRUM_TEST_SOAK_FACTOR=50 runs a million put cycles and 1,000 client kills.
"""

import concurrent.futures
import multiprocessing
import os
import signal

import rostrum
from harness import EXECUTABLE, run_program
from payloads import KIB, MIB, get_heap_bytes, put_payload

SOAK_FACTOR = int(os.environ.get("ROSTRUM_TEST_SOAK_FACTOR", "1"))


def count_descriptors(node):
    return len(os.listdir(f"/proc/{node.pid}/fd"))


def test_arena_beyond_the_memory_limit_is_refused_at_start(start_cluster):
    node = start_cluster(3).add_node(start=False, ram="1000TB")
    node.start(wait=False)
    assert node.wait_for_exit() > 0
    assert "exceed the memory limit" in node.read_log()


def test_objects_larger_than_dev_shm_stay_in_ram(create_cluster, make_tmpfs_prefix, disk_directory):
    prefix = make_tmpfs_prefix("/dev/shm", "64m")
    cluster = create_cluster(3, ram="256MiB")
    for node in cluster.nodes:
        node.command_prefix = prefix
    cluster.start()
    input_path, output_path = disk_directory / "input", disk_directory / "output"
    input_path.write_bytes(os.urandom(100 * MIB))
    options = [f"--space={cluster.space}", "--node=n0"]
    run_program(*prefix, EXECUTABLE, "put", "large", input_path, *options)
    run_program(*prefix, EXECUTABLE, "get", "large", "-o", output_path, *options)
    run_program("cmp", input_path, output_path)
    assert cluster.nodes[0].get_usage()["ram_used_bytes"] >= 100 * MIB


def pin_memory_and_crash(space):
    client = rostrum.connect(space, node="n0")
    view = client.get("pinned", copy=False)
    with client.subscribe(["pinned"]), client.allocate("unfinished", view.size, "uint8"):
        os.kill(os.getpid(), signal.SIGKILL)


def test_killed_clients_leave_no_pins_or_descriptors(start_cluster):
    cluster = start_cluster(3, ram="16MiB")
    node = cluster.nodes[0]
    client = node.connect()
    put_payload(client, "pinned", 1, MIB)

    def kill_clients(count):
        for _ in range(count):
            process = multiprocessing.Process(target=pin_memory_and_crash, args=(cluster.space,))
            process.start()
            process.join()
            assert process.exitcode == -signal.SIGKILL

    kill_clients(10)
    descriptor_count, heap_bytes = count_descriptors(node), get_heap_bytes(node)
    kill_clients(20 * SOAK_FACTOR)
    client.retire("pinned", 1)
    cluster.wait_until(lambda: node.get_usage()["ram_used_bytes"] == 0)
    # Connections between the nodes are opened on first use.
    assert count_descriptors(node) <= descriptor_count + 10
    assert get_heap_bytes(node) <= heap_bytes + 2 * MIB


def test_put_get_and_retire_cycles_level_off(start_cluster):
    cluster = start_cluster(3, ram="16MiB")
    producer, consumer = cluster.connect("n0"), cluster.connect("n1")

    def run_cycles(name, count):
        for _ in range(count):
            data = os.urandom(KIB)
            version = producer.put(name, data).version
            assert consumer.get(name, version=version).data == data
            consumer.retire(name, version)

    def run_concurrent_cycles(count):
        names = [f"cycle/{index}" for index in range(50)]
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(lambda name: run_cycles(name, count // len(names)), names))

    run_concurrent_cycles(5000 * SOAK_FACTOR)
    heap_sizes = [get_heap_bytes(node) for node in cluster.nodes]
    run_concurrent_cycles(15_000 * SOAK_FACTOR)
    for node, heap_bytes in zip(cluster.nodes, heap_sizes, strict=True):
        cluster.wait_until(lambda node=node: node.get_usage()["ram_used_bytes"] == 0)
        # The consensus logs grow between their snapshots.
        assert get_heap_bytes(node) <= heap_bytes + 48 * MIB
        assert sum(path.stat().st_size for path in node.data_directory.rglob("*")) < 256 * MIB

"""Checkpoints and restores that are large enough for the nodes to write and read them."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

from background import start_checkpoint
from disk_faults import flip_bit
from harness import EXECUTABLE, find_processes, spawn_process, wait_until
from local_space import LocalSpace

NAME_COUNT = 36
OBJECT_BYTES = 2_000_000


@pytest.fixture
def directory(disk_directory):
    (path := disk_directory / "checkpoint").mkdir(mode=0o700)
    return path


@pytest.fixture
def target(disk_directory):
    with LocalSpace(disk_directory, ram="128MB", disk="256MB") as space:
        yield space


@pytest.fixture
def cluster(create_cluster, fault_library):
    """Four nodes that have not started. Each node's `fault_file` selects a fault of its packs."""
    cluster = create_cluster(4, ram="128MB")
    for node in cluster.nodes:
        node.preload_fault_library(fault_library, "rostrum-pack-")
    return cluster


def put_fields(cluster):
    """Put a version of each name through the nodes in turn. Return the payloads."""
    clients = [node.connect() for node in cluster.nodes]
    payloads = {f"field/{index}": os.urandom(OBJECT_BYTES) for index in range(NAME_COUNT)}
    payloads |= {f"sample/{index}": os.urandom(100) for index in range(600)}
    puts = [
        clients[index % len(clients)].put_async(name, data)
        for index, (name, data) in enumerate(payloads.items())
    ]
    for put in puts:
        put.result()
    return payloads


def list_workers(space_path, node_name=None):
    pids = set(find_processes("archive-worker")) & set(find_processes(str(space_path)))
    return pids if node_name is None else pids & set(find_processes(node_name))


def check_restore(target, directory, payloads):
    target.start("--restore", directory)
    client = target.connect()
    assert {info.name: bytes(client.get(info.name).data) for info in client.list("*")} == payloads


@contextlib.contextmanager
def start_hung_checkpoint(cluster, directory):
    """Yield a checkpoint once every node has started to write its share."""
    for node in cluster.nodes:
        node.fault_file.write_text("hang")
    cluster.wait_for_status(lambda status: all(n["state"] == "up" for n in status["nodes"]))
    with start_checkpoint(cluster, directory, "--node=n0", "--max-pinned=1GB") as process:
        try:
            wait_until(lambda: all(list_workers(cluster.space, n.name) for n in cluster.nodes))
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("fault", [None, "hang", "write error", "kill", "freeze", "deletion"])
def test_other_holders_replace_a_faulty_node(cluster, target, directory, fault):
    payloads = put_fields(cluster.start())
    faulty_node = cluster.nodes[3]
    with start_hung_checkpoint(cluster, directory) as process:
        if fault in ("hang", "write error"):
            faulty_node.fault_file.write_text(fault)
        elif fault == "kill":
            faulty_node.kill()
        elif fault == "freeze":
            faulty_node.freeze()
        else:
            if fault == "deletion":
                for stream in ("field", "sample"):
                    cluster.connect().delete_stream(stream)
            faulty_node.fault_file.unlink()
        for node in cluster.nodes[:3]:
            node.fault_file.unlink()
        assert process.wait(180) == 0, process.stderr.read()
        assert f"wrote {len(payloads)} versions" in process.stdout.read()
    if fault == "freeze":
        faulty_node.resume()
    wait_until(lambda: not list_workers(cluster.space))
    check_restore(target, directory, payloads)


@pytest.mark.parametrize("unmounted_count", [1, 4])
def test_nodes_with_another_directory_at_the_path_write_nothing(
    cluster, target, directory, make_tmpfs_prefix, unmounted_count
):
    for node in cluster.nodes[:unmounted_count]:
        node.command_prefix = make_tmpfs_prefix(directory, "1g") + node.command_prefix
    payloads = put_fields(cluster.start())
    cluster.run_cli("checkpoint", directory)
    for node in cluster.nodes[:unmounted_count]:
        assert not list(Path(f"/proc/{node.pid}/root{directory}").iterdir())
    check_restore(target, directory, payloads)


def test_killed_checkpoint_leaves_the_previous_one_and_no_worker(cluster, target, directory):
    cluster.start().connect().put("saved/0", b"x")
    cluster.run_cli("checkpoint", directory)
    put_fields(cluster)
    with start_hung_checkpoint(cluster, directory):
        pass
    wait_until(lambda: not list_workers(cluster.space))
    check_restore(target, directory, {"saved/0": b"x"})


def test_node_exits_while_its_worker_hangs(cluster, directory):
    put_fields(cluster.start())
    with start_hung_checkpoint(cluster, directory):
        cluster.nodes[3].terminate()
        wait_until(lambda: not list_workers(cluster.space, "n3"))


def test_unchanged_objects_are_verified_and_not_written_again(cluster, target, directory):
    payloads = put_fields(cluster.start())
    cluster.run_cli("checkpoint", directory)
    output = cluster.run_cli("checkpoint", directory).stdout
    assert f"wrote 0 versions (0 B), and kept {len(payloads)}" in output
    path = max(directory.glob("rostrum-pack-*"), key=lambda path: path.stat().st_size)
    flip_bit(path)
    result = target.start("--restore", directory, check=False)
    assert result.returncode == 13 and path.name in result.stderr
    target.run("down", "--discard")
    assert path.name in cluster.run_cli("checkpoint", directory).stderr
    check_restore(target, directory, payloads)


@pytest.mark.parametrize("fault", ["killed worker", "stopped worker", "killed node"])
def test_restore_continues_a_name_that_a_faulty_node_began(
    cluster, target, directory, fault_library, fault
):
    client = cluster.start().connect()
    client.create_stream("field", until_consumed=["analysis", "training"])
    history = [put_fields(cluster)]
    for index in range(NAME_COUNT):
        client.ack(f"field/{index}", 1, "analysis")
        client.retire(f"field/{index}", client.put(f"field/{index}", b"gap").version)
    cluster.run_cli("checkpoint", directory)
    old_packs = set(directory.glob("rostrum-pack-*"))
    history.append(put_fields(cluster))
    cluster.run_cli("checkpoint", directory)
    # A worker that reads this pack has restored the first version of a name.
    pack = max(set(directory.glob("rostrum-pack-*")) - old_packs, key=lambda p: p.stat().st_size)

    def find_reader():
        for pid in list_workers(target.path):
            with contextlib.suppress(OSError):
                if pack.resolve() in [
                    link.readlink() for link in Path(f"/proc/{pid}/fd").iterdir()
                ]:
                    return pid
        return None

    fault_file = directory.with_name("fault")
    fault_file.write_text("hang")
    variables = {
        "LD_PRELOAD": str(fault_library),
        "SPILL_FAULT_FILE": str(fault_file),
        "SPILL_FAULT_PATH": pack.name,
    }
    command = [EXECUTABLE, "up", "--nodes=5", "--ram=128MB", "--disk=256MB", "--restore", directory]
    command += ["--space", target.path, "--data-dir", target.data_directory]
    with spawn_process(command, env=os.environ | variables, stderr=subprocess.PIPE) as process:
        try:
            pid = wait_until(find_reader, timeout=120)
            if fault == "killed node":
                pid = int(Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[1])
            os.kill(pid, signal.SIGSTOP if fault == "stopped worker" else signal.SIGKILL)
            fault_file.unlink()
            assert process.wait(180) == 0, process.stderr.read()
        finally:
            process.kill()

    restored = target.connect()
    for payloads, versions in zip(history, [(1, 1), (3, 2)], strict=True):
        for name, data in payloads.items():
            assert restored.get(name, version=versions[name.startswith("sample")]).data == data
    with restored.subscribe("field/0", group="analysis") as subscription:
        assert [subscription.poll(60).kind for _ in range(2)] == ["retired", "data"]
    assert restored.put("field/0", b"x").version == 4

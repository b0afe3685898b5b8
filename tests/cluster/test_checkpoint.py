"""`rostrum checkpoint` and `rostrum up --restore`."""

import contextlib
import os
import re
import signal

import pytest

import rostrum
from background import run_repeatedly, start_checkpoint
from disk_faults import flip_bit
from events import list_events
from harness import EXECUTABLE, run_program, wait_until
from local_space import LocalSpace

SIZE = 1_000_000


@pytest.fixture
def target(disk_directory):
    """A space that has not been started."""
    with contextlib.closing(LocalSpace(disk_directory)) as space:
        yield space


@pytest.fixture
def directory(disk_directory):
    return disk_directory / "checkpoint"


@contextlib.contextmanager
def restore_space(target, directory):
    target.start("--restore", directory, "--shards", 3)
    with rostrum.connect(target.path) as client:
        yield client
    target.run("down", "--discard")


@pytest.fixture
def start_paused_checkpoint(fault_library, tmp_path):
    """A function that yields a process which has its cut, and is stopped in its first write."""

    @contextlib.contextmanager
    def start_process(cluster, directory, *options):
        (fault_file := tmp_path / "fault").write_text("hang")
        variables = {
            "LD_PRELOAD": str(fault_library),
            "SPILL_FAULT_FILE": str(fault_file),
            "SPILL_FAULT_PATH": "rostrum-pack-",
        }
        options = ("--threads=1", *options)
        with start_checkpoint(cluster, directory, *options, env=os.environ | variables) as process:
            try:
                while not any(directory.glob("rostrum-pack-*.tmp-*")):
                    assert process.poll() is None, process.stderr.read()
                process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WNOWAIT)
                fault_file.unlink()
                yield process
            finally:
                process.kill()

    return start_process


def put_small_objects(client, stream, count=3000):
    payloads = {f"{stream}/{index}": os.urandom(2000) for index in range(count)}
    for put in [client.put_async(name, data) for name, data in payloads.items()]:
        put.result()
    return payloads


def read_latest(client, pattern):
    return {info.name: bytes(client.get(info.name).data) for info in client.list(pattern)}


def test_streams_move_with_their_settings_sequences_and_positions(start_cluster, target, directory):
    cluster = start_cluster(3, shards=5)
    client = cluster.connect()
    client.create_stream("frame", until_consumed=["rdf", "msd"])
    client.update_stream("frame", min_age=3600)
    client.create_stream("empty", keep_last=3)
    for step in range(6):
        client.put("frame/0", os.urandom(step * SIZE // 2), step=step, attrs={"step": step})
    client.ack("frame/0", 3, "rdf")
    client.close_stream("frame")
    with client.subscribe("frame/*", group="msd") as subscription:
        client.put("undeclared/0", b"x", sequence=subscription.poll(30).sequence)

    assert "Saved 3 streams: wrote 7 versions" in cluster.run_cli("checkpoint", directory).stdout
    with restore_space(target, directory) as restored:
        for group in ("rdf", "msd"):
            assert list_events(restored, "frame", group) == list_events(client, "frame", group)
        for stream in ("frame", "empty"):
            assert restored.get_stream(stream) == client.get_stream(stream)
        restored.create_stream("frame", until_consumed=["rdf", "msd"])
        with restored.subscribe("frame/*", group="msd") as subscription:
            sequence = subscription.poll(30).sequence
        with pytest.raises(rostrum.AlreadyExistsError):
            restored.put("undeclared/0", b"x", sequence=sequence)
        with pytest.raises(rostrum.InvalidArgumentError, match="sequence"):
            restored.begin_run("undeclared", name_count=1)


def test_runs_and_their_incomplete_steps_continue(start_cluster, target, directory):
    def put_step(writer, run, step, ranks=range(8)):
        for rank in ranks:
            writer.put(f"field/{rank}", b"x", step=step, run=run)

    cluster = start_cluster(3, shards=5)
    client = cluster.connect()
    client.create_stream("field", keep_steps=3)
    client.begin_run("field", name_count=8)
    put_step(client, 1, 10)
    put_step(client, 1, 20, range(3))
    client.begin_run("field", name_count=8)
    put_step(client, 2, 20)
    put_step(client, 2, 25, [0])
    put_step(client, 2, 30)
    put_step(client, 2, 40, range(5))
    cluster.run_cli("checkpoint", directory)

    with restore_space(target, directory) as restored:
        assert restored.get_run("field") == client.get_run("field")
        assert [restored.get("field/0", step=step).run for step in (10, 20, 40)] == [1, 2, 2]
        with pytest.raises(rostrum.FencedError):
            put_step(restored, 1, 50)
        with pytest.raises(rostrum.AlreadyExistsError):
            put_step(restored, 2, 40, [4])
        with restored.subscribe("field/0", complete_steps=True) as subscription:
            kinds = [subscription.poll(30).kind for _ in range(5)]
            assert kinds == ["data", "retired", "data", "incomplete", "data"]
            assert subscription.poll(0.5) is None
            put_step(restored, 2, 40, range(5, 8))
            assert subscription.poll(30).object.step == 40
        wait_until(lambda: target.run("stat", "field/0", "--step=10", check=False).returncode == 4)
        run = restored.begin_run("field", name_count=4)
        assert (run.id, run.step) == (3, 40)


def test_checkpoint_of_running_stages_is_one_instant(start_cluster, target, directory):
    cluster = start_cluster(3, shards=7)
    client = cluster.connect()
    client.create_stream("field", keep_steps=1)
    client.create_stream("task", until_consumed=["analysis"])
    client.create_stream("result", keep_last=1)
    client.begin_run("field", name_count=8)

    def put_step(step):
        for rank in range(8):
            client.put(f"field/{rank}", step.to_bytes(8) * 10_000, step=step, run=1)

    def process_task(version):
        client.put("task/0", b"x")
        client.put("result/0", b"x")
        client.ack("task/0", version, "analysis")

    directories = [directory / str(index) for index in range(4)]
    with run_repeatedly(put_step, process_task):
        for name in ("field/7", "result/0"):
            client.get(name, wait=True)
        for path in directories:
            cluster.run_cli("checkpoint", path)
    for path in directories:
        with restore_space(target, path) as restored:
            steps = [restored.stat(f"field/{rank}").step for rank in range(8)]
            assert steps == sorted(steps, reverse=True) and steps[0] - steps[7] <= 1
            assert restored.begin_run("field", name_count=8).step == steps[7]
            assert restored.get("field/0", step=steps[7]).data == steps[7].to_bytes(8) * 10_000
            result_count = restored.stat("result/0").version
            unacknowledged_count = len(list(restored.list("task/0")))
            task_count = restored.put("task/0", b"x").version - 1
            assert task_count - unacknowledged_count <= result_count <= task_count


def test_later_checkpoints_write_only_new_objects_and_delete_old_ones(
    start_cluster, target, directory
):
    cluster = start_cluster()
    client = cluster.connect()
    client.create_stream("model", keep_last=1)
    client.put("label/0", os.urandom(5 * SIZE))
    client.put("model/0", os.urandom(5 * SIZE))
    with start_checkpoint(cluster, directory, "--every=0.2s") as process:
        assert "wrote 2 versions" in process.stdout.readline()
        client.put("model/0", os.urandom(SIZE))
        assert any(re.search("wrote 1 versions.* kept 1", line) for line in process.stdout)
        process.terminate()
    assert sum(path.stat().st_size for path in directory.iterdir()) < 7 * SIZE
    with restore_space(target, directory) as restored:
        assert read_latest(restored, "*") == read_latest(client, "*")
        target.run("checkpoint", directory)


@pytest.mark.parametrize("fault", [None, "leader change", "pin expiry"])
def test_versions_that_retire_during_a_checkpoint_are_not_skipped(
    start_cluster, target, directory, start_paused_checkpoint, fault
):
    def count_used_bytes(status):
        return sum(node["ram_used_bytes"] for node in status["nodes"])

    cluster = start_cluster(4, shards=1)
    leader = cluster.get_node(cluster.get_status()["shards"][0]["leader"])
    node = next(node for node in cluster.nodes if node is not leader)
    client = node.connect()
    payloads = put_small_objects(client, "old")
    used_bytes = count_used_bytes(cluster.get_usage())
    with start_paused_checkpoint(cluster, directory, f"--node={node.name}") as process:
        client.delete_stream("old")
        new_payloads = put_small_objects(client, "new", 10)
        if fault == "pin expiry":
            cluster.wait_for_status(lambda status: count_used_bytes(status) < used_bytes / 10)
        elif fault == "leader change":
            leader.kill()
            client.put("new/0", new_payloads["new/0"])
        process.send_signal(signal.SIGCONT)
        assert process.wait(120) == 0, process.stderr.read()
    with restore_space(target, directory) as restored:
        assert read_latest(restored, "*") == (new_payloads if fault == "pin expiry" else payloads)


@pytest.mark.parametrize("failure", ["killed", "pin limit", "full target"])
def test_failed_checkpoint_leaves_the_previous_one_and_no_pin(
    start_cluster, target, directory, start_paused_checkpoint, failure
):
    cluster = start_cluster()
    client = cluster.connect()
    payloads = put_small_objects(client, "saved", 10)
    cluster.run_cli("checkpoint", directory)
    put_small_objects(client, "unsaved")
    client.put("unsaved/large", os.urandom(30 * SIZE))
    if failure == "full target":
        script = 'trap "" XFSZ; ulimit -f 2000; exec "$@"'
        command = [EXECUTABLE, "checkpoint", directory, f"--space={cluster.space}"]
        assert run_program("bash", "-c", script, "-", *command, check=False).returncode == 12
        client.delete_stream("unsaved")
    else:
        with start_paused_checkpoint(cluster, directory, "--max-pinned=1MB") as process:
            assert cluster.run_cli("checkpoint", directory, check=False).returncode == 7
            client.delete_stream("unsaved")
            if failure == "pin limit":
                process.send_signal(signal.SIGCONT)
                assert process.wait(120) == 6 and "--max-pinned" in process.stderr.read()
    cluster.wait_for_status(
        lambda status: all(
            node["ram_used_bytes"] + node["disk_used_bytes"] < 30 * SIZE for node in status["nodes"]
        )
    )
    with restore_space(target, directory) as restored:
        assert read_latest(restored, "*") == payloads
    cluster.run_cli("checkpoint", directory)
    assert len(list(directory.glob("rostrum-pack-*"))) == 1


@pytest.mark.parametrize("damage", ["manifest", "missing pack", "short pack", "pack contents"])
def test_damaged_checkpoint_is_refused_by_name(shared_cluster, stream, target, directory, damage):
    shared_cluster.connect().put(stream, os.urandom(SIZE))
    shared_cluster.run_cli("checkpoint", directory, "--stream", stream)
    (path,) = directory.glob("rostrum-manifest" if damage == "manifest" else "rostrum-pack-*")
    contents = bytearray(path.read_bytes())
    contents[50] ^= 1
    path.write_bytes(contents[:40] if damage == "short pack" else contents)
    if damage == "missing pack":
        path.unlink()
    result = target.start("--restore", directory, check=False)
    assert result.returncode == 13 and path.name in result.stderr
    assert "Ready" not in result.stdout
    if damage == "pack contents":
        for command in (["up"], ["checkpoint", directory]):
            assert "has not finished" in target.run(*command, check=False).stderr
        target.run("down", "--discard")
    assert target.find_processes() == []
    target.start()


def test_next_checkpoint_replaces_a_corrupt_pack(shared_cluster, stream, target, directory):
    payloads = put_small_objects(shared_cluster.connect(), stream, count=10)
    shared_cluster.run_cli("checkpoint", directory, "--stream", stream)
    (path,) = directory.glob("rostrum-pack-*")
    flip_bit(path)
    assert path.name in shared_cluster.run_cli("checkpoint", directory, "--stream", stream).stderr
    with restore_space(target, directory) as restored:
        assert read_latest(restored, f"{stream}/*") == payloads


def test_partial_checkpoint_names_the_omitted_streams(start_cluster, target, directory):
    cluster = start_cluster()
    for name in ("field/0", "spectrum/0"):
        cluster.connect().put(name, b"x")
    assert cluster.run_cli("checkpoint", directory, "--stream=typo", check=False).returncode == 3
    assert '["spectrum"]' in cluster.run_cli("checkpoint", directory, "--stream=field").stdout
    assert '["spectrum"]' in target.start("--restore", directory).stdout
    assert target.run("ls").stdout == "field/0 version 1, 1 B\n"
    assert target.start("--restore", directory, check=False).returncode == 9


def test_space_that_was_not_restored_does_not_replace_the_checkpoint(
    shared_cluster, stream, target, directory
):
    shared_cluster.connect().put(stream, b"x")
    shared_cluster.run_cli("checkpoint", directory)
    files = {path: path.read_bytes() for path in directory.iterdir()}
    target.start()
    assert target.run("checkpoint", directory, "--every=1s", check=False).returncode == 9
    assert {path: path.read_bytes() for path in directory.iterdir()} == files


def test_writers_that_no_lock_excludes_leave_a_complete_checkpoint(
    start_cluster, target, directory, start_paused_checkpoint
):
    cluster = start_cluster(3)
    payloads = put_small_objects(cluster.connect(), "data")
    with start_paused_checkpoint(cluster, directory) as process:
        (directory / "rostrum-lock").unlink()  # As on a filesystem without shared locks.
        cluster.run_cli("checkpoint", directory)
        process.send_signal(signal.SIGCONT)
        assert process.wait(120) != 0
    with restore_space(target, directory) as restored:
        assert read_latest(restored, "*") == payloads


def test_recovered_space_keeps_a_checkpoint_with_versions_that_it_lost(
    start_cluster, target, directory
):
    cluster = start_cluster(3, shards=1, failure_timeout="2s")
    survivor, *others = cluster.nodes
    payloads = put_small_objects(survivor.connect(), "known", 4)
    older_directory = directory.with_name("older")
    cluster.run_cli("checkpoint", older_directory)
    survivor.terminate()
    payloads |= put_small_objects(others[0].connect(), "unknown", 4)
    cluster.run_cli("checkpoint", directory)
    for node in others:
        node.kill()
    survivor.start(wait=False)
    survivor.wait_for_port()
    cluster.run_cli("recover", "--accept-loss")

    result = cluster.run_cli("checkpoint", directory, check=False)
    with restore_space(target, directory) as restored:
        assert read_latest(restored, "*") == payloads
    assert result.returncode == 9 and "rostrum recover" in result.stderr
    cluster.run_cli("checkpoint", older_directory)
    survivor.connect().delete_stream("unknown")
    cluster.run_cli("checkpoint", directory)


def test_empty_directory_argument_is_refused(shared_cluster):
    result = shared_cluster.run_cli("checkpoint", "", "--every=1s", check=False)
    assert result.returncode != 0
    assert "DIRECTORY is an empty string" in result.stderr

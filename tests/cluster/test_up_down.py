"""`rostrum up --nodes` and `rostrum down`."""

import concurrent.futures
import json
import os
import signal

import pytest

import rostrum
from harness import EXECUTABLE, find_processes, run_cli, spawn_process, wait_until

DATA = os.urandom(1_000_000)


class LocalSpace:
    def __init__(self, directory):
        self.path = directory / "space with blank"
        self.data_directory = directory / "data"

    def run(self, *arguments, **options):
        return run_cli(*arguments, "--space", self.path, **options)

    def start(self, *arguments, node_count=4, **options):
        sizes = ["--ram", "16MB", "--disk", "64mb", "--data-dir", self.data_directory]
        return self.run("up", "--nodes", node_count, *sizes, *arguments, **options)

    def list_nodes(self):
        return {
            node["name"]: node for node in json.loads(self.run("status", "--json").stdout)["nodes"]
        }

    def find_processes(self):
        return find_processes(f"--space={self.path}")

    def put_object(self):
        with rostrum.connect(self.path, node="n0") as client:
            return client.put("a", DATA)

    def read_object(self):
        with rostrum.connect(self.path) as client:
            return client.get("a", wait=True).data


@pytest.fixture
def space(disk_directory):
    space = LocalSpace(disk_directory)
    yield space
    for pid in space.find_processes():
        os.kill(pid, signal.SIGKILL)


def test_up_resumes_with_the_previous_options_and_data(space):
    assert (
        "4 nodes in 3 racks; survives the failure of any 1 rack"
        in space.start("--racks", 3, "--lru-eviction").stdout
    )
    space.put_object()
    space.run("down")
    assert space.find_processes() == []
    assert sum(path.stat().st_size for path in space.path.rglob("*")) < len(DATA)
    space.run("down")
    space.run("up")
    nodes = space.list_nodes()
    assert {name: node["rack"] for name, node in nodes.items()} == {
        "n0": "r0",
        "n1": "r1",
        "n2": "r2",
        "n3": "r0",
    }
    assert set(space.find_processes()) <= set(find_processes("--lru-eviction=true"))
    assert {node["address"] for node in nodes.values()} == {"127.0.0.1"}
    assert space.read_object() == DATA


def test_up_restarts_only_missing_nodes_and_refuses_other_settings(space):
    space.start()
    before = space.list_nodes()
    os.kill(before["n1"]["pid"], signal.SIGKILL)
    wait_until(lambda: space.list_nodes()["n1"]["state"] != "up")
    assert space.run("up", "--tolerated-failures", 0, check=False).returncode == 9
    space.run("up")
    assert [
        name for name, node in space.list_nodes().items() if node["pid"] != before[name]["pid"]
    ] == ["n1"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_down_keeps_data_with_a_failed_node(space, signal_number):
    space.start()
    holder = space.put_object().replicas[0].node
    os.kill(space.list_nodes()[holder]["pid"], signal_number)
    space.run("down")
    assert space.find_processes() == []
    space.run("up")
    assert space.read_object() == DATA


@pytest.mark.parametrize("failed_count", [0, 1, 3, 4])
def test_discard_deletes_everything_except_the_users_files(space, failed_count):
    space.start()
    space.put_object()
    (space.data_directory / "notes").touch()
    (space.path / "notes").touch()
    for index, pid in enumerate(space.find_processes()[:failed_count]):
        os.kill(pid, signal.SIGSTOP if index % 2 else signal.SIGKILL)
    space.run("down", "--discard")
    assert space.find_processes() == []
    assert os.listdir(space.data_directory) == ["notes"]
    assert sorted(os.listdir(space.path)) == ["logs", "notes"]
    space.run("down", "--discard")
    space.start()
    assert space.put_object().version == 1


@pytest.mark.parametrize(
    ("node_count", "arguments", "message"),
    [(3, ["--listen", "missing0"], "lo"), (2, [], "failure domains")],
)
def test_failed_up_names_the_cause_and_leaves_nothing(space, node_count, arguments, message):
    result = space.start(*arguments, node_count=node_count, check=False)
    assert result.returncode != 0
    assert f" {message}" in result.stderr
    assert space.find_processes() == []
    space.start("--tolerated-failures", 0, node_count=1)


def test_interrupted_up_leaves_nothing(space):
    arguments = ["--space", space.path, "--data-dir", space.data_directory, "--ram=16MB"]
    process = spawn_process([EXECUTABLE, "up", "--nodes=30", *arguments])
    while not (space.path / "logs").exists():
        assert process.poll() is None
    process.send_signal(signal.SIGINT)
    assert process.wait() == 130
    assert space.find_processes() == []


def test_down_does_not_signal_a_reused_pid(space):
    space.start()
    record_path = space.path / "processes" / "n0"
    record = json.loads(record_path.read_text())
    space.run("down")
    with spawn_process(["sleep", "600"]) as unrelated_process:
        record_path.write_text(json.dumps(record | {"pid": unrelated_process.pid}))
        space.run("down", "--discard")
        exit_code = unrelated_process.poll()
        unrelated_process.kill()
    assert exit_code is None


@pytest.mark.parametrize("has_stale_contacts", [False, True])
def test_clients_wait_for_a_space_that_starts_later(space, has_stale_contacts):
    if has_stale_contacts:
        space.start()
        for pid in space.find_processes():
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not space.find_processes())
    with concurrent.futures.ThreadPoolExecutor() as pool:
        consumer, producer = pool.submit(space.read_object), pool.submit(space.put_object)
        space.start()
        assert producer.result().version == 1
        assert consumer.result() == DATA

"""`rostrum up --nodes` and `rostrum down`."""

import concurrent.futures
import fcntl
import json
import os
import signal

import pytest

import rostrum
from harness import (
    EXECUTABLE,
    find_processes,
    make_environment,
    run_program,
    spawn_process,
    wait_until,
)
from local_space import DATA, LocalSpace
from virtual_hosts import can_create_hosts


@pytest.fixture
def space(disk_directory):
    space = LocalSpace(disk_directory)
    yield space
    space.close()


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


def test_a_failed_up_leaves_restarted_nodes_running(space):
    space.start(node_count=7)
    nodes = space.list_nodes()
    for name in ("n1", "n2"):
        space.run("node", "--stop", "--name", name)
    os.kill(nodes["n3"]["pid"], signal.SIGSTOP)
    result = space.run("up", "--timeout=5", check=False)
    assert result.returncode == 7
    assert len(space.find_processes()) == 7


def test_min_nodes_omits_a_node_that_cannot_start(space):
    space.start()
    space.run("down")
    (node_directory,) = space.data_directory.glob("n3.*")
    node_directory.rename(space.data_directory / "moved")
    node_directory.touch()
    assert "n3 failed to start" in space.run("up", check=False).stderr
    result = space.run("up", "--min-nodes=3")
    assert "Ready: 3 nodes" in result.stdout
    assert "warning: n3 failed to start" in result.stderr


def test_simultaneous_ups_start_one_space(space):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        for result in [pool.submit(space.start) for _ in range(3)]:
            assert "Ready: 4 nodes" in result.result().stdout
    assert len(space.find_processes()) == 4


def test_nodes_do_not_inherit_descriptors(space, disk_directory):
    with (disk_directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        space.start(pass_fds=[lock.fileno()])
    run_program("flock", "--nonblock", disk_directory / "lock", "true")


@pytest.mark.parametrize(
    ("mode", "owner", "message"), [(0o644, -1, "has mode 0644"), (0o600, 65534, "uid 65534")]
)
@pytest.mark.parametrize("has_settings", [False, True])
def test_up_refuses_a_token_that_another_user_may_know(space, mode, owner, message, has_settings):
    if owner != -1 and os.geteuid() != 0:
        pytest.skip("needs root, to create a file of another user")
    space.run("create", "--failure-domain=node")
    if not has_settings:
        (space.path / "settings.toml").unlink()
    (space.path / "token").chmod(mode)
    os.chown(space.path / "token", owner, -1)
    result = space.start(check=False)
    assert result.returncode == 11
    assert message in result.stderr
    assert space.find_processes() == []


def test_drained_and_removed_nodes_leave_the_space(space):
    space.start("--failure-timeout=2s", node_count=5)
    space.put_object()
    space.run("drain", "n4")
    assert "is not dead" in space.run("node-remove", "n3", check=False).stderr
    os.kill(space.list_nodes()["n3"]["pid"], signal.SIGKILL)
    wait_until(lambda: space.list_nodes()["n3"]["state"] == "dead")
    space.run("node-remove", "n3")
    assert list(space.list_nodes()) == sorted(os.listdir(space.path / "contacts"))
    space.run("down")
    assert "Ready: 3 nodes" in space.run("up").stdout
    assert space.read_object() == DATA

    (space.path / "removed-nodes" / "n4").unlink()
    space.run("up")
    assert list(space.list_nodes()) == ["n0", "n1", "n2", "n4"]


def start_without_a_shell(space, prelude=""):
    """Start three nodes on this host with a launcher that, like pbs_tmrsh, has no remote shell."""
    space.path = space.path.with_name("space")
    launcher, hostfile = space.path.with_name("launcher"), space.path.with_name("hostfile")
    launcher.write_text(f'{prelude}\nshift; exec "$@"')
    hostfile.write_text("a\nb\nc\n")
    placement = ["--hostfile", hostfile, "--ssh", f"sh {launcher}", "--failure-domain=node"]
    sizes = ["--ram=16MB", "--disk=64MB", "--data-dir", space.data_directory]
    return space.run("up", *placement, *sizes, "--listen=127.0.0.1")


def test_a_launcher_without_a_shell_starts_the_nodes(space):
    assert "Ready: 3 nodes" in start_without_a_shell(space).stdout


def test_launched_nodes_wait_until_their_host_sees_the_space(space, disk_directory):
    prelude = f"""cd {disk_directory}/space
        if mkdir hidden; then mv settings.toml hidden; (sleep 2; mv hidden/* .) & fi"""
    assert "Ready: 3 nodes" in start_without_a_shell(space, prelude).stdout


@pytest.mark.parametrize(
    "body",
    ["linkat(AT_FDCWD, source, AT_FDCWD, path, 0); errno = EEXIST;", "errno = EPERM;"],
    ids=["a retransmitted request", "no hard links"],
)
def test_up_succeeds_although_link_reports_an_error(space, disk_directory, body):
    source = f"""#include <errno.h>\n#include <fcntl.h>\n#include <unistd.h>
        int link(const char* source, const char* path) {{ {body} return -1; }}"""
    library = disk_directory / "link.so"
    run_program("cc", "-shared", "-fPIC", "-xc", "-o", library, "-", input=source)
    preload = {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    space.start(env=os.environ | preload)
    assert space.run("create", env=os.environ | preload, check=False).returncode == 9


def test_clients_of_a_discarded_space_are_told_so(space):
    space.start(node_count=3)
    with rostrum.connect(space.path) as client:
        subscription = client.subscribe("field")
        space.run("down", "--discard")
        for call in (lambda: client.put("field", b"", timeout=15), lambda: subscription.poll(15)):
            with pytest.raises(rostrum.CancelledError, match="was deleted"):
                call()


def run_with_private_mounts(directory, script):
    """Run `script` in namespaces that end with it, and its nodes with them."""
    if not can_create_hosts():
        pytest.skip("needs root, to mount filesystems")
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-ec", script]
    return run_program(*command, cwd=directory, env=make_environment(directory / "space"))


def test_a_space_stops_and_resumes_without_a_free_inode_in_its_directory(disk_directory):
    script = """mkdir space; mount -t tmpfs -o nr_inodes=100,mode=700 none space
        use_inodes() { while mktemp -qp space > /dev/null; do :; done; }
        rostrum up --nodes 3 --ram 16MB --disk 64MB --data-dir data; echo saved | rostrum put a -
        use_inodes; rostrum down; use_inodes; rostrum up --timeout 30; rostrum get a -o -"""
    assert run_with_private_mounts(disk_directory, script).stdout.endswith("saved\n")


def test_up_refuses_a_data_directory_on_an_overlay_in_ram(disk_directory):
    script = """mkdir ram data; mount -t tmpfs none ram; mkdir ram/{lower,upper,work}
        mount -t overlay -o lowerdir=ram/lower,upperdir=ram/upper,workdir=ram/work none data
        ! rostrum up --nodes 3 --ram 16MB --disk 64MB --data-dir data"""
    assert "is on an overlay" in run_with_private_mounts(disk_directory, script).stderr

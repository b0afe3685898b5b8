"""--spill-dir: logs in RAM, and spill on a shared filesystem."""

import os
import shutil

import pytest

import rostrum
from harness import wait_until
from local_space import LocalSpace
from mounts import freeze_filesystem, mount_ext4
from restarts import crash_and_resume_space, kill_nodes, resume_space, start_nodes, stop_space
from versions import check_versions, put_versions, wait_until_protected
from virtual_hosts import can_create_hosts

pytestmark = [
    pytest.mark.tmpfs,
    pytest.mark.skipif(not can_create_hosts(), reason="needs root, to mount a tmpfs"),
]


@pytest.fixture
def start_diskless_cluster(create_cluster):
    def start(spill_directory, **options):
        options |= {"spill_dir": spill_directory, "shards": 2, "allow_any_filesystem": False}
        return create_cluster(3, ram="16MB", **options).start()

    return start


@pytest.fixture
def spill_directory(disk_directory):
    return disk_directory / "Shared Spill"


def clear_ram(nodes):
    for node in nodes:
        shutil.rmtree(node.data_directory)


def put_backlog(client):
    """Put more than the RAM of three nodes keeps unspilled."""
    payloads = [os.urandom(2_000_000) for _ in range(12)]
    return [(client.put("backlog/0", data, timeout=120), data) for data in payloads]


def test_space_resumes_from_saved_logs_and_from_ram(spill_directory, start_diskless_cluster):
    cluster = start_diskless_cluster(spill_directory)
    client = cluster.connect()
    versions = put_backlog(client) + put_versions(client)
    assert "3 nodes share one filesystem; logs are in RAM" in cluster.run_cli("status").stdout
    with pytest.raises(rostrum.InvalidArgumentError, match="--data-dir in RAM"):
        client.create_stream("durable", durability="disk")

    stop_space(cluster)
    assert not list(cluster.directory.rglob("spill"))
    clear_ram(cluster.nodes)
    resume_space(cluster)
    check_versions(cluster.connect(), versions)
    assert cluster.connect().put("data/0", b"second").version == 2

    # Three voters resume after a crash only if all of them have current logs.
    cluster.nodes[0].terminate()
    clear_ram(cluster.nodes[:1])
    crash_and_resume_space(cluster)
    assert cluster.connect().put("data/0", b"third").version == 3

    cluster.run_cli("down", "--discard")
    assert [node.wait_for_exit() for node in cluster.nodes] == [0, 0, 0]
    assert not list(spill_directory.iterdir())


def test_consumed_logs_open_only_through_recover(spill_directory, start_diskless_cluster):
    cluster = start_diskless_cluster(spill_directory)
    versions = put_versions(cluster.connect())
    stop_space(cluster)
    resume_space(cluster)
    wait_until_protected(cluster)

    # One node catches up from the others.
    cluster.nodes[0].restart(disk="empty")
    wait_until_protected(cluster)
    assert cluster.connect().put("data/0", b"second").version == 2

    kill_nodes(cluster)
    clear_ram(cluster.nodes)
    start_nodes(cluster.nodes)
    for node in cluster.nodes:  # Saving consumed logs again does not make them current.
        node.terminate()
    clear_ram(cluster.nodes)
    start_nodes(cluster.nodes)
    result = cluster.run_cli("init", "--expect-nodes=3", check=False)
    assert result.returncode != 0 and "rostrum recover" in result.stderr

    assert "Recovered: the controller" in cluster.run_cli("recover", "--accept-loss").stdout
    client = cluster.connect()
    assert client.put("data/0", b"third").version == 2**40 + 1
    for info, payload in versions:
        assert bytes(client.get(info.name, version=info.version, wait=True).data) == payload
    wait_until_protected(cluster)
    stop_space(cluster)
    clear_ram(cluster.nodes)
    resume_space(cluster)
    assert cluster.connect().put("data/0", b"fourth").version == 2**40 + 2


def test_commits_continue_while_the_shared_filesystem_hangs(disk_directory, start_diskless_cluster):
    with mount_ext4(disk_directory / "shared", "512M") as shared:
        cluster = start_diskless_cluster(shared)
        client = cluster.connect()
        versions = put_backlog(client)
        with freeze_filesystem(shared):

            def put_and_find_disk_errors():
                client.put("small/0", b"x")
                return all(node["disk_error"] for node in cluster.get_usage()["nodes"])

            wait_until(put_and_find_disk_errors)
            versions += put_versions(client, count=1)
            client.create_stream("declared", keep_last=1)
            assert not any("cannot vote" in text for text in cluster.get_status()["problems"])
        cluster.wait_for_status(lambda status: not status["problems"])
        check_versions(client, versions)
        kill_nodes(cluster)


def test_down_fails_unless_the_logs_are_saved(spill_directory, start_diskless_cluster):
    cluster = start_diskless_cluster(spill_directory)
    (marker,) = cluster.nodes[1].data_directory.glob("*/start-*")
    marker.unlink()
    result = cluster.run_cli("down", check=False)
    assert result.returncode != 0 and "logs are not confirmed as saved" in result.stderr
    assert [node.wait_for_exit() == 0 for node in cluster.nodes] == [True, False, True]


def test_up_resumes_on_other_hosts(spill_directory, create_cluster):
    directory = create_cluster(0).directory  # On tmpfs.
    with LocalSpace(directory) as space:

        def run_up(hosts, *options, check=True):
            (directory / "hostfile").write_text("\n".join(hosts))
            placement = ["--hostfile", directory / "hostfile", "--launcher=env A={host} {command}"]
            sizes = ["--ram=16MB", "--data-dir", space.data_directory, "--listen=127.0.0.1"]
            return space.run("up", *placement, *sizes, *options, check=check)

        (directory / "file").touch()
        result = run_up("abc", "--spill-dir", directory / "file/spill", check=False)
        assert result.returncode != 0 and "cannot write to --spill-dir" in result.stderr

        run_up("abc", "--failure-domain=node", "--spill-dir", spill_directory)
        versions = put_versions(space.connect())
        space.run("down")
        shutil.rmtree(space.data_directory)
        # Node "A" crashed long ago. It sorts first, and its host is in the new allocation.
        (space.path / "contacts/A").write_text((space.path / "contacts/a").read_text())
        result = run_up("Aby")
        assert "Ready: 3 nodes" in result.stdout and "no host is left" in result.stderr
        assert sorted(space.list_nodes()) == ["a", "b", "c"]
        check_versions(space.connect(), versions)
        space.run("down", "--discard")
        assert not list(spill_directory.iterdir())

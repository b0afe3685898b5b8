"""A fault of the consensus files ends a node's votes, and never the node."""

import resource
from pathlib import Path

import pytest

from disk_faults import flip_bit
from restarts import crash_and_resume_space, resume_space
from versions import check_versions, list_voters, put_versions, wait_for_protection


def limit_file_size(node, size):
    """With size 0, every write of the node to a file fails."""
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def preload_fault_library(cluster, library, faulty_path):
    """Return, for each node, the file that selects the fault of paths containing `faulty_path`."""
    for node in cluster.nodes:
        node.preload_fault_library(library, faulty_path)
    return {node: node.fault_file for node in cluster.nodes}


def has_voter_problem(status, node):
    return any(f'"{node.name}"' in line and "cannot vote" in line for line in status["problems"])


def wait_for_replacement(cluster, faulty_nodes, dead_nodes=()):
    names = {node.name for node in [*faulty_nodes, *dead_nodes]}
    cluster.wait_for_status(
        lambda status: (
            all(has_voter_problem(status, node) for node in faulty_nodes)
            and not any(voters & names for voters in list_voters(status))
            and status["survivable_failures"] == 1
        ),
        timeout=30,
        description=f"the replacement of {names}",
    )


def test_spare_node_that_cannot_write_keeps_its_replicas_when_a_voter_dies(start_cluster):
    cluster = start_cluster(6, shards=1, failure_timeout="2s")
    voters = list_voters(cluster.get_status())[1]
    (spare,) = (node for node in cluster.nodes if node.name not in voters)
    client = spare.connect()
    versions = put_versions(client)
    limit_file_size(spare, 0)
    dead_node = cluster.get_node(min(voters))
    dead_node.kill()

    wait_for_replacement(cluster, [spare], [dead_node])
    assert spare.is_running()
    check_versions(client, versions)


def test_voters_that_cannot_write_are_replaced_before_the_next_failure(start_cluster):
    cluster = start_cluster(8, shards=1, failure_timeout="2s")
    voters = [cluster.get_node(name) for name in sorted(list_voters(cluster.get_status())[1])]
    client = voters[-1].connect()
    for node in voters[:2]:
        limit_file_size(node, 0)
    versions = put_versions(client)
    wait_for_replacement(cluster, voters[:2])

    voters[2].kill()
    check_versions(client, versions + put_versions(client))
    for node in voters[:2]:
        limit_file_size(node, resource.RLIM_INFINITY)
    cluster.wait_for_status(lambda status: not any(has_voter_problem(status, n) for n in voters))


@pytest.mark.parametrize("fault", ["full", "hang", "read error", "write error"])
def test_idle_leader_and_follower_with_a_faulty_disk_are_replaced(
    create_cluster, fault_library, fault
):
    cluster = create_cluster(7, shards=1)
    fault_files = preload_fault_library(cluster, fault_library, f"{cluster.directory}/data/")
    shard = cluster.start().get_status()["shards"][0]
    follower, *healthy_names = (name for name in shard["voters"] if name != shard["leader"])
    faulty_nodes = [cluster.get_node(shard["leader"]), cluster.get_node(follower)]
    client = cluster.connect(healthy_names[0])
    versions = put_versions(faulty_nodes[0].connect())
    for node in faulty_nodes:
        fault_files[node].write_text(fault)

    wait_for_replacement(cluster, faulty_nodes)
    cluster.get_node(healthy_names[1]).kill()
    check_versions(client, versions + put_versions(client))


def test_down_stops_a_node_whose_log_write_hangs(create_cluster, fault_library):
    cluster = create_cluster(3)
    fault_files = preload_fault_library(cluster, fault_library, "/raft/group-")
    client = cluster.start().connect()
    fault_files[cluster.nodes[0]].write_text("hang")
    versions = put_versions(client)
    cluster.run_cli("down", timeout=60)
    assert all(node.wait_for_exit() == 0 for node in cluster.nodes)

    fault_files[cluster.nodes[0]].unlink()
    resume_space(cluster)
    check_versions(client, versions)


def test_status_states_what_the_space_survives_after_earlier_deaths(start_cluster):
    cluster = start_cluster(4, failure_timeout="2s")
    cluster.nodes[0].kill()
    wait_for_protection(cluster, cluster.nodes[:1])
    assert "survives the failure of any 1 node" in cluster.run_cli("status").stdout

    cluster.nodes[1].kill()
    cluster.nodes[1].wait_for_state("dead")
    assert "survives no failure" in cluster.run_cli("status").stdout
    assert cluster.get_status()["survivable_failures"] == 0


def test_node_whose_log_is_unreadable_starts_without_votes(start_cluster):
    cluster = start_cluster(5, shards=1, failure_timeout="2s")
    node = cluster.nodes[0]
    client = node.connect()
    client.create_stream("data", durability="disk", tolerated_failures=0)
    versions = put_versions(client)
    node.kill()
    log = next(node.data_directory.rglob("group-0/log-1"))
    log.unlink()
    log.symlink_to(log)  # Every open fails, also for root.

    node.start()
    wait_for_replacement(cluster, [node])
    check_versions(client, versions)


@pytest.mark.parametrize("damage", [flip_bit, Path.unlink])
def test_scrub_repairs_logs_and_snapshots_before_a_crash_of_every_node(start_cluster, damage):
    cluster = start_cluster(3, shards=1, failure_timeout="2s")
    client = cluster.connect()
    client.create_stream("data", durability="disk")
    versions = put_versions(client)
    directories = [next(node.data_directory.rglob("group-0")) for node in cluster.nodes]
    logs = [directory / "log-1" for directory in directories]
    snapshots = [directory / "snapshot" for directory in directories]

    for path in logs:
        damage(path)
    cluster.wait_until(lambda: all(map(Path.exists, snapshots)) and not any(map(Path.exists, logs)))
    for path in snapshots:
        damage(path)
    damaged_contents = {path.read_bytes() for path in snapshots if path.exists()}
    cluster.wait_until(
        lambda: all(p.exists() and p.read_bytes() not in damaged_contents for p in snapshots)
    )

    crash_and_resume_space(cluster)
    check_versions(client, versions)

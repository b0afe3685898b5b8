"""Stops, resumes and recovers the space of a Cluster."""

import shutil
import time

from versions import wait_until_protected

RECOVERY_OPTIONS = {"shards": 2, "failure_timeout": "2s"}


def kill_nodes(cluster):
    for node in cluster.nodes:
        node.kill()


def start_nodes(nodes):
    """Start `nodes`, and wait until each listens. They need no quorum for that."""
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.wait_for_port()


def stop_space(cluster):
    """Run `rostrum down`, and wait until every node has exited with code 0."""
    cluster.run_cli("down")
    assert [node.wait_for_exit() for node in cluster.nodes] == [0] * len(cluster.nodes)


def resume_space(cluster):
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()


def crash_and_resume_space(cluster):
    kill_nodes(cluster)
    resume_space(cluster)


def resume_until_protected(cluster):
    resume_space(cluster)
    wait_until_protected(cluster)
    cluster.wait_for_status(lambda status: status["versions"]["under_protected"] == 0)


def copy_space_directory(cluster, node):
    """Give `node` its own copy without contact files, as on a host without a shared filesystem."""
    node.options["space"] = cluster.directory / f"space-{node.name}"
    shutil.copytree(cluster.space, node.options["space"], ignore=shutil.ignore_patterns("contact*"))


def stop_survivor(cluster):
    """Stop n0 of three nodes once it has recorded every commit. Return a client of n1."""
    time.sleep(2)  # A voter records a commit within 200 ms.
    cluster.nodes[0].terminate()
    return cluster.nodes[1].connect()


def recover_from_survivor(cluster):
    """Kill n1 and n2, recover from the log of n0, and start them again with empty disks."""
    survivor, *others = cluster.nodes
    for node in others:
        node.kill()
    survivor.start(wait=False)
    survivor.wait_for_port()
    assert "Recovered" in cluster.run_cli("recover", "--accept-loss", "--timeout=80s").stdout
    for node in others:
        node.restart(disk="empty")
    return survivor.connect()

"""Nodes without a shared space directory, and backups of their hosts."""

import os
import shutil
import time

# Without root, the pytest processes share their ports. These are below the ephemeral range.
FIRST_PORT = 27000 + 16 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))


def poll_until(subscription, timeout):
    """Return the next event, or None at the subscription's end or after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and not subscription.ended:
        if event := subscription.poll(timeout=1):
            return event
    return None


def start_unshared_cluster(create_cluster, node_count=3, seed_count=3):
    """Start nodes that each have their own space directory, as docs/operating.md describes.

    The first `seed_count` nodes have a fixed port. Every node gets the other ones in `--join`.
    """
    cluster = create_cluster(node_count, shards=1)
    cluster.run_cli("create", "--failure-domain=node", "--shards=1")
    ports = {node: FIRST_PORT + index for index, node in enumerate(cluster.nodes[:seed_count])}
    for node in cluster.nodes:
        endpoints = [f"127.0.0.1:{port}" for seed, port in ports.items() if seed is not node]
        node.options |= {"port": ports.get(node), "join": ",".join(endpoints) or None}
    for node in cluster.nodes[1:]:
        node.options["space"] = cluster.directory / f"space-{node.name}"
        shutil.copytree(cluster.space, node.options["space"])
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.wait_until_ready()
    return cluster


def back_up_host(node):
    """Copy the data directory and the space directory of a stopped node."""
    backup = node.cluster.directory / f"backup-{node.name}"
    shutil.copytree(node.data_directory, backup / "data")
    shutil.copytree(node.options["space"], backup / "space")
    return backup


def restore_host(node, backup, includes_space_directory):
    targets = {"data": node.data_directory}
    if includes_space_directory:
        targets["space"] = node.options["space"]
    for name, target in targets.items():
        shutil.rmtree(target)
        shutil.copytree(backup / name, target)


def wait_until_healthy(cluster, timeout=60):
    return cluster.wait_for_status(
        lambda status: (
            status["survivable_failures"] == status["tolerated_failures"] and not status["problems"]
        ),
        timeout,
    )

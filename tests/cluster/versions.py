"""Puts a set of versions that spans the shards, and checks it after a fault."""

import os


def put_versions(client, stream="data", count=16):
    """Return (info, payload) pairs of inline and chunked objects."""
    payloads = [os.urandom(200_000 if index % 2 else 100) for index in range(count)]
    return [(client.put(f"{stream}/{index}", data), data) for index, data in enumerate(payloads)]


def check_versions(client, versions):
    for info, payload in versions:
        assert bytes(client.get(info.name, version=info.version).data) == payload, info


def list_voters(status):
    """Return the set of voters of the controller and of each shard."""
    return [set(group["voters"]) for group in [status["controller"], *status["shards"]]]


def wait_for_protection(cluster, dead_nodes=()):
    """Wait until exactly `dead_nodes` are dead, and no voter or replica is missing."""
    dead_names = {node.name for node in dead_nodes}

    def is_protected(status):
        return (
            all(
                n["state"] == ("dead" if n["name"] in dead_names else "up") for n in status["nodes"]
            )
            and all(shard["leader"] for shard in status["shards"])
            and not any(voters & dead_names for voters in list_voters(status))
            and status["versions"]["under_protected"] == status["versions"]["lost"] == 0
        )

    return cluster.wait_for_status(is_protected, description="full protection")


def wait_for_problem(cluster, text):
    cluster.wait_for_status(
        lambda status: any(text in problem for problem in status["problems"]), 20, text
    )

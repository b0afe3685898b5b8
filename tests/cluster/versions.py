"""Puts versions across the shards, and checks them and their protection after a fault."""

import os

import rostrum


def put_versions(client, stream="data", count=16):
    """Return (info, payload) pairs of inline and chunked objects."""
    payloads = [os.urandom(200_000 if index % 2 else 100) for index in range(count)]
    return [(client.put(f"{stream}/{index}", data), data) for index, data in enumerate(payloads)]


def check_versions(client, versions):
    for info, payload in versions:
        assert bytes(client.get(info.name, version=info.version).data) == payload, info


def put_names(client, names):
    for future in [client.put_async(name, b"x", sequence=7, timeout=20) for name in names]:
        future.result()


def read_or_get_error(client, name, **selector):
    """Return the bytes of a version, or the class of the error."""
    try:
        return bytes(client.get(name, **selector).data)
    except rostrum.Error as error:
        return type(error)


def list_shard_memory(cluster):
    return [shard["memory_bytes"] for shard in cluster.get_status()["shards"]]


def put_to_shard(cluster, client, stream, shard_id, data=b"first"):
    """Put version 1 of names in `stream` until one is in shard `shard_id`, and return that name."""
    for index in range(200):
        memory_bytes = list_shard_memory(cluster)[shard_id]
        client.put(f"{stream}/{index}", data)
        if list_shard_memory(cluster)[shard_id] > memory_bytes:
            return f"{stream}/{index}"
    raise AssertionError(f"none of 200 names of stream {stream!r} is in shard {shard_id}")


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


def wait_until_protected(cluster, timeout=60):
    """Wait until the space survives one failure. Versions may be lost."""
    return cluster.wait_for_status(lambda status: status["survivable_failures"] == 1, timeout)


def wait_for_problem(cluster, *words, timeout=20):
    """Return the first status that has a problem with all `words`."""
    return cluster.wait_for_status(
        lambda status: any(all(word in text for word in words) for text in status["problems"]),
        timeout,
        f"a problem with {words}",
    )

"""A host that is restored with its own space directory does not vote as its former member."""

import contextlib

import rostrum
from unshared_hosts import back_up_host, restore_host, start_unshared_cluster, wait_until_healthy


def run_scenario(create_cluster, includes_space_directory):
    cluster = start_unshared_cluster(create_cluster)
    absent, intact, restored = cluster.nodes
    client = cluster.connect()
    client.create_stream("model", durability="disk")
    client.put("model", b"old")
    restored.terminate()
    backup = back_up_host(restored)
    restored.start()
    wait_until_healthy(cluster)

    absent.terminate()
    with rostrum.connect(intact.options["space"]) as writer:
        assert writer.put("model", b"new").version == 2
    for node in (intact, restored):
        node.process.terminate()
    for node in (intact, restored):
        assert node.wait_for_exit() == 0
    restore_host(restored, backup, includes_space_directory)

    absent.start(wait=False)
    restored.start(wait=False)
    answers = []
    with contextlib.suppress(rostrum.Error):
        client = cluster.connect(timeout=10)
        answers.append(("latest", bytes(client.get("model", timeout=10).data)))
        answers.append(("next version", client.put("model", b"other", timeout=10).version))
    intact.start(wait=False)
    with contextlib.suppress(rostrum.Error):
        client = cluster.connect(timeout=40)
        answers.append(("version 2", bytes(client.get("model", version=2, timeout=40).data)))
    expected = {"latest": b"new", "next version": 3, "version 2": b"new"}
    assert answers, "the space did not answer after every node had returned"
    assert all(value == expected[call] for call, value in answers), answers


def test_durable_version_survives_one_restored_host(create_cluster):
    run_scenario(create_cluster, includes_space_directory=True)

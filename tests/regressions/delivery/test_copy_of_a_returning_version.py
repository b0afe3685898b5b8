"""A version that returns during a copy stays unconsumed, although its loss was acknowledged."""

import concurrent.futures
import os

import rostrum
from local_space import open_local_space
from versions import read_or_get_error

DATA = os.urandom(200_000)


def test_restore_and_import_keep_the_version(start_cluster, disk_directory):
    archive, checkpoint = disk_directory / "archive", disk_directory / "checkpoint"
    cluster = start_cluster(7, ram="16MB", shards=1, failure_timeout="1s")
    client = cluster.connect()
    client.create_stream("data", until_consumed=["analysis"])
    holders = cluster.get_holders(client.put("data/0", DATA))
    others = [node for node in cluster.nodes if node not in holders]
    for node in holders:
        node.process.terminate()
    for node in holders:
        node.wait_for_exit()
    with others[0].connect().subscribe("data/*", group="analysis") as subscription:
        event = subscription.poll()
        assert event.kind == "lost"
        event.ack()
    cluster.run_cli("down", check=False)
    for node in others:
        node.wait_for_exit()

    # No version becomes lost while the resume awaits a node that had not died before it.
    late_node = others.pop()
    for node in others:
        node.start(wait=False)
    others[0].wait_for_state("up")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        commands = [["export", "data", archive], ["checkpoint", checkpoint]]
        copies = [executor.submit(cluster.run_cli, *command) for command in commands]
        concurrent.futures.wait(copies, timeout=3)  # They take their cuts, and await the holders.
        for node in [*holders, late_node]:
            node.start()
        for copy in copies:
            copy.result()

    with open_local_space(disk_directory / "target") as target:
        target.start("--restore", checkpoint)
        with rostrum.connect(target.path) as client:
            check_unconsumed(client)
            client.delete_stream("data")
            target.run("import", archive)
            check_unconsumed(client)


def check_unconsumed(client):
    assert read_or_get_error(client, "data/0", version=1) == DATA
    assert client.list_unacknowledged("data/*", "analysis").ranges == [("data/0", range(1, 2))]

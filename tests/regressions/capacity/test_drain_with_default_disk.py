"""A full node is drained to an empty node of the same hardware, without --disk."""

import contextlib
import itertools

import rostrum
from backpressure import put_unless_full


def test_drain_to_equal_hardware_finishes(create_cluster, make_tmpfs_prefix):
    """Each node has its own filesystem of 128 MB. The new node's has 16 KiB less free."""
    cluster = create_cluster(3, ram="32MB", disk=None, allow_any_filesystem=True)

    def mount_filesystem(node, size):
        node.data_directory.mkdir(parents=True, mode=0o700)
        node.command_prefix = make_tmpfs_prefix(node.data_directory, f"{size},mode=700")

    for node in cluster.nodes:
        mount_filesystem(node, 128_000_000)
    cluster.start()
    clients = [node.connect() for node in cluster.nodes]
    clients[0].create_stream("first", until_consumed=["analysis"])
    clients[0].create_stream("second", until_consumed=["analysis"])
    for stream, size, name_count in [("first", 300_000, 8), ("second", 1_000_000, 1)]:
        with contextlib.suppress(rostrum.BackpressureError):
            for index in itertools.count():
                put_unless_full(clients[index % 3], f"{stream}/{index % name_count}", bytes(size))
    target = cluster.add_node(start=False)
    mount_filesystem(target, 128_000_000 - 16_384)
    target.start()
    cluster.run_cli("drain", "n0", "--timeout=30s")

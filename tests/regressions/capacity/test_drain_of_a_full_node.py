"""An empty, equal node takes the replicas of a drained node of a full space."""

import contextlib
import itertools

import rostrum
from backpressure import put_unless_full
from local_space import open_local_space


def test_drain_to_an_equal_node_beside_a_second_stream(disk_directory):
    with open_local_space(disk_directory / "job") as space:
        space.run(
            "up", "--nodes=3", "--ram=32MB", "--disk=64MB", "--data-dir", space.data_directory
        )
        with contextlib.ExitStack() as stack:
            clients = [
                stack.enter_context(rostrum.connect(space.path, node=name))
                for name in space.list_nodes()
            ]
            clients[0].create_stream("model", until_consumed=["consumer"], durability="disk")
            for stream, size, name_count in (("field", 300_000, 8), ("model", 1_000_000, 1)):
                with contextlib.suppress(rostrum.BackpressureError):
                    for index, client in enumerate(itertools.cycle(clients)):
                        put_unless_full(client, f"{stream}/{index % name_count}", bytes(size))
        space.run("up", "--nodes=4")
        space.run("drain", "n0", "--timeout=30s")

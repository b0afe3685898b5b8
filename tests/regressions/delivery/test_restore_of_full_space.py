"""The checkpoint of a full space restores into an equal space."""

import contextlib
import itertools
import os
import re

import pytest

import rostrum
from backpressure import put_unless_full
from local_space import open_local_space

# The sizes of the objects by stream, and the option that limits them, with its value.
LIMITS = {
    "tiers": ({"raw": 1_000_000, "reduced": 1_000_000}, "--disk", "64MB"),
    "shard": ({"raw": 100}, "--shard-memory", "1MB"),
}


def fill_stream(client, stream, size):
    client.create_stream(stream, until_consumed=["consumer"])
    with contextlib.suppress(rostrum.BackpressureError):
        for index in itertools.count():
            put_unless_full(client, f"{stream}/{index % 4}", os.urandom(size), timeout=5)


@pytest.mark.parametrize("limit_name", LIMITS)
def test_full_space_restores_into_an_equal_one(disk_directory, limit_name):
    sizes, option, value = LIMITS[limit_name]
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=16MB"]
        up_command += ["--data-dir", space.data_directory, option]
        space.run(*up_command, value)
        with rostrum.connect(space.path) as client:
            for stream, size in sizes.items():
                fill_stream(client, stream, size)
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        up_command.append(value)
        result = space.run(*up_command, "--restore", checkpoint, check=False)
        assert result.returncode == 0, result.stderr
        assert space.run("ls").stdout == listing


def test_all_nodes_fill_an_equal_space_at_once(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        space.start("--racks=3", node_count=9)
        clients = [space.connect(name) for name in space.list_nodes()]
        with contextlib.suppress(rostrum.BackpressureError):
            for index, client in enumerate(itertools.cycle(clients)):
                put_unless_full(client, f"raw/{index}", os.urandom(1_000_000))
        assert index > 70  # The command would restore fewer by itself.
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
        space.start("--racks=3", "--restore", checkpoint, node_count=9)
        assert space.run("ls").stdout == listing


# Without capacity that is kept for repair, the volatile stream's spill alone can fill the disks.
@pytest.mark.parametrize("tolerated_failures", [0, 1])
def test_durable_stream_gets_the_disks_before_another(disk_directory, tolerated_failures):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=24MB", "--disk=8MB"]
        up_command += [f"--tolerated-failures={tolerated_failures}"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        with rostrum.connect(space.path) as client:
            client.create_stream("model", durability="disk")
            run = client.begin_run("model", name_count=1)  # Runs are restored in their order.
            with contextlib.suppress(rostrum.BackpressureError):
                for step in itertools.count():
                    put_unless_full(
                        client, "model/0", os.urandom(1_000_000), step=step, run=run.id, timeout=5
                    )
            fill_stream(client, "raw", 50_000)
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.run(*up_command, "--restore", checkpoint)
        assert space.run("ls").stdout == listing


def test_replicas_move_to_the_only_node_with_free_copies(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=32MB", "--disk=32MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        samples = [os.urandom(100) for _ in range(275)]
        with rostrum.connect(space.path) as client:
            # It is restored first, so the samples avoid the node with its second replica.
            client.put("model", bytes(8_000_000))
            for step, sample in enumerate(samples):
                client.put("samples", sample, step=step)
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.run(*up_command, "--max-copies=320", "--restore", checkpoint, "--timeout=30s")
        with rostrum.connect(space.path) as client:
            assert [client.get("samples", step=step).data for step in range(275)] == samples


def test_large_volatile_objects_fit_beside_small_durable_ones(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=4", "--shards=2", "--ram=24MB", "--disk=32MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        with contextlib.ExitStack() as stack:
            clients = [
                stack.enter_context(rostrum.connect(space.path, node=name))
                for name in space.list_nodes()
            ]
            clients[0].create_stream("samples", durability="disk")
            for name, size in (("field", 6_000_000), ("samples/0", 50_000)):
                with contextlib.suppress(rostrum.BackpressureError):
                    for client in itertools.cycle(clients):
                        put_unless_full(client, name, bytes(size))
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
        space.run(*up_command, "--restore", checkpoint, "--timeout=30s")


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_checkpoint_that_does_not_fit_names_the_disk_that_it_needs(disk_directory, durability):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--ram=32MB", "--data-dir", space.data_directory]
        space.run(*up_command, "--disk=128MB")
        with rostrum.connect(space.path) as client:
            client.create_stream("field", durability=durability)
            for step in range(40):
                client.put("field/0", os.urandom(1_000_000), step=step)
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        result = space.run(*up_command, "--disk=16MB", "--restore", checkpoint, check=False)
        assert result.returncode != 0
        assert "field/0" not in space.run("ls").stdout
        disk_option = re.search(r"it needs (--disk=\d+MB)", result.stderr)[1]
        space.run("down", "--discard")
        space.run(*up_command, disk_option, "--restore", checkpoint)
        assert space.run("ls").stdout == listing

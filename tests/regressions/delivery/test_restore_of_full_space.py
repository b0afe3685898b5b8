"""The checkpoint of a full space restores into an equal space."""

import contextlib
import itertools
import os

import pytest

import rostrum
from operator_helpers import open_local_space

# The sizes of the objects by stream, and the option that limits them, with its value.
LIMITS = {
    "tiers": ({"raw": 1_000_000, "reduced": 1_000_000}, "--disk", "64MB"),
    "shard": ({"raw": 100}, "--shard-memory", "1MB"),
}


def fill_stream(client, stream, size):
    client.create_stream(stream, until_consumed=["consumer"])
    with contextlib.suppress(rostrum.BackpressureError):
        for index in itertools.count():
            client.put(f"{stream}/{index % 4}", os.urandom(size), timeout=5)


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


def test_durable_stream_gets_the_disks_before_another(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=24MB", "--disk=8MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        with rostrum.connect(space.path) as client:
            client.create_stream("model", durability="disk")
            run = client.begin_run("model", name_count=1)  # Runs are restored in their order.
            with contextlib.suppress(rostrum.BackpressureError):
                for step in itertools.count():
                    client.put("model/0", os.urandom(1_000_000), step=step, run=run.id, timeout=5)
            fill_stream(client, "raw", 50_000)
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.run(*up_command, "--restore", checkpoint)
        assert space.run("ls").stdout == listing

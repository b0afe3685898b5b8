"""An object that exceeds the arena and a durable stream share the disks of a restored space."""

import itertools

import pytest

import rostrum
from backpressure import put_unless_full
from local_space import LocalSpace, open_local_space


# Without replicas a node's limit is its whole disk, so the model fits only if it is restored first.
@pytest.mark.parametrize(
    ("node_count", "tolerated_failures", "model_bytes", "sample_count", "disk"),
    [
        (5, 1, 50_000_000, 1450, "87MB"),
        (3, 1, 40_000_000, 750, "103MB"),
        (5, 0, 50_000_000, 3900, "64MB"),
        (3, 0, 40_000_000, 2300, "64MB"),
    ],
)
def test_both_fit_in_limits_that_they_fill_to_80_percent(
    disk_directory, node_count, tolerated_failures, model_bytes, sample_count, disk
):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes", node_count, "--shards=1", "--ram=16MB"]
        up_command += [f"--tolerated-failures={tolerated_failures}"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command, "--disk=256MB")  # The puts fit wherever they are placed.
        with rostrum.connect(space.path) as client:
            client.put("model", bytes(model_bytes))
            client.create_stream("samples", durability="disk")
            names = [f"samples/{index % 16}" for index in range(sample_count)]
            for future in [client.put_async(name, bytes(50_000)) for name in names]:
                future.result()
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.run(*up_command, f"--disk={disk}", "--restore", checkpoint, "--timeout=30s")
        assert space.run("ls").stdout == listing


def test_versions_around_an_oversized_object_keep_their_runs(start_cluster, disk_directory):
    checkpoint = disk_directory / "checkpoint"
    cluster = start_cluster(3)
    client = cluster.connect()
    for step, size in enumerate([1, 17_000_000, 1]):
        run = client.begin_run("field", name_count=2)
        client.put("field/0", bytes(size), step=2 * step, run=run.id)
        client.put("field/1", b"small", step=2 * step, run=run.id)
        for name in ("field/0", "field/1"):
            client.put(name, b"small", step=2 * step + 1, run=run.id)
    cluster.run_cli("checkpoint", checkpoint)
    with open_local_space(disk_directory / "job") as space:
        space.start("--restore", checkpoint, node_count=3)
        with rostrum.connect(space.path) as restored:
            for name in ("field/0", "field/1"):
                runs = [restored.stat(name, step=step).run for step in range(6)]
                assert runs == [client.stat(name, step=step).run for step in range(6)]


def test_object_that_fits_in_ram_leaves_the_disks_to_a_durable_stream(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=32MB", "--disk=122MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        with rostrum.connect(space.path) as client:
            client.create_stream("samples", durability="disk")
            for index in range(100):
                client.put(f"samples/{index % 8}", bytes(500_000))
            for size in [500_000] * 30 + [17_000_000]:
                client.put("field/0", bytes(size))
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.run(*up_command, "--restore", checkpoint, "--timeout=30s")
        assert space.run("ls").stdout == listing


def test_large_replicas_outnumber_the_nodes(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=32MB", "--disk=109MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command)
        with rostrum.connect(space.path) as client:
            for _ in range(2):
                client.put("model", bytes(26_000_000))
            client.create_stream("samples", durability="disk")
            for index in range(56):
                client.put(f"samples/{index % 8}", bytes(500_000))
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
        space.run(*up_command, "--restore", checkpoint, "--timeout=30s")


def test_large_durable_object_does_not_change_the_order(disk_directory):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        up_command = ["up", "--nodes=3", "--shards=1", "--ram=32MB"]
        up_command += ["--data-dir", space.data_directory]
        space.run(*up_command, "--disk=256MB")  # The puts fit wherever they are placed.
        with rostrum.connect(space.path) as client:
            client.create_stream("samples", durability="disk")
            client.put("samples/big", bytes(17_000_000))
            for index in range(130):
                client.put(f"samples/{index % 8}", bytes(500_000))
            run = client.begin_run("field", name_count=1)
            for step, size in enumerate([500_000] * 45 + [17_000_000]):
                client.put("field/0", bytes(size), step=step, run=run.id)
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")
        space.run(*up_command, "--disk=148MB", "--restore", checkpoint, "--timeout=30s")


@pytest.mark.parametrize("tolerated_failures", [0, 1])
@pytest.mark.parametrize("large_sizes", [[17_000_000], [26_000_000], [17_000_000] * 2], ids=str)
def test_full_space_with_large_objects_restores_into_an_equal_one(
    disk_directory, large_sizes, tolerated_failures
):
    checkpoint = disk_directory / "checkpoint"
    options = {"ram": "32MB", "disk": "80MB", "shards": 1, "tolerated_failures": tolerated_failures}
    with LocalSpace(disk_directory, nodes=3, **options) as space:
        space.start()
        clients = [space.connect(name) for name in space.list_nodes()]
        clients[0].create_stream("samples", durability="disk")
        for size, client in zip(large_sizes, clients, strict=False):
            client.put("model", bytes(size))
        with pytest.raises(rostrum.BackpressureError):
            for index, client in enumerate(itertools.cycle(clients)):
                put_unless_full(client, f"samples/{index % 8}", bytes(500_000))
        listing = space.run("ls").stdout
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.start("--restore", checkpoint, "--timeout=30s")
        assert space.run("ls").stdout == listing

"""A checkpoint replaces another space's only if this space descends from it or has its versions."""

import pytest

import rostrum
from local_space import open_local_space
from versions import read_or_get_error

PAYLOADS = [b"trained for %d days" % day_count for day_count in (2, 4, 6)]


def check_checkpoint_survives(disk_directory, run_second_job):
    checkpoint = disk_directory / "checkpoint"
    with open_local_space(disk_directory / "job") as space:
        space.start(node_count=3)
        with rostrum.connect(space.path) as client:
            for payload in PAYLOADS:
                client.put("model/weights", payload)
        space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.start(node_count=3)
        with rostrum.connect(space.path) as client:
            run_second_job(client)
        space.run("checkpoint", checkpoint, check=False)
        space.run("down", "--discard")

        space.start("--restore", checkpoint, node_count=3)
        with rostrum.connect(space.path) as client:
            restored = [read_or_get_error(client, "model/weights", version=v) for v in (1, 2, 3)]
    assert restored == PAYLOADS


def put_versions(client, version_count):
    for _ in range(version_count):
        client.put("model/weights", b"untrained")


@pytest.mark.parametrize(
    "run_second_job",
    [lambda client: put_versions(client, 3), lambda client: client.delete_stream("model")],
    ids=["equal_version_count", "deleted_empty_stream"],
)
def test_unrestored_space_keeps_the_checkpoint(disk_directory, run_second_job):
    check_checkpoint_survives(disk_directory, run_second_job)


def test_restored_space_replaces_only_older_checkpoints(disk_directory):
    older, restored, newer = (disk_directory / name for name in ("older", "restored", "newer"))
    with open_local_space(disk_directory / "job") as space:
        space.start(node_count=3)
        with rostrum.connect(space.path) as client:
            client.create_stream("model", keep_last=1)
            client.put("log/0", b"line")
            for checkpoint, payload in zip((older, restored, newer), PAYLOADS, strict=True):
                client.put("model/weights", payload)
                space.run("checkpoint", checkpoint)
        space.run("down", "--discard")

        space.start("--restore", restored, node_count=3)
        with rostrum.connect(space.path) as client:
            put_versions(client, 3)
        assert space.run("checkpoint", newer, check=False).returncode == 9
        space.run("checkpoint", older)
        space.run("checkpoint", restored, "--stream=model")

"""A checkpoint or archive has the acknowledgements of a collective reader that has exited."""

import numpy as np
import pytest

from local_space import LocalSpace


def acknowledge_steps(client, rank):
    with client.subscribe_steps("field", group="analysis", reader=(rank, 2)) as steps:
        for _ in range(2):
            steps.poll(30).ack()


@pytest.fixture
def source(disk_directory):
    """A space in which only reader 0 has acknowledged the two steps."""
    with LocalSpace(disk_directory) as space:
        space.start()
        with space.connect() as client:
            client.create_stream("field", until_consumed=["analysis"])
            run = client.begin_run("field", name_count=1)
            for step in (1, 2):
                client.put("field/0", np.ones(3), step=step, run=run.id)
            acknowledge_steps(client, rank=0)
            client.put("marker", b"follows the acknowledgements")
        yield space


def check_second_reader_consumes_the_steps(space):
    client = space.connect()
    acknowledge_steps(client, rank=1)
    assert client.list_unacknowledged("field/*", "analysis").ranges == []


def test_restore_keeps_the_acknowledgements(source, disk_directory):
    source.run("checkpoint", disk_directory / "checkpoint")
    source.run("down", "--discard")
    source.start("--restore", disk_directory / "checkpoint")
    assert source.connect().get("marker").version == 1
    check_second_reader_consumes_the_steps(source)


def test_import_keeps_the_acknowledgements(source, disk_directory):
    source.run("export", "field", disk_directory / "archive")
    source.run("down", "--discard")
    source.start()
    source.run("import", disk_directory / "archive")
    check_second_reader_consumes_the_steps(source)

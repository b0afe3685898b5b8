"""A name whose history takes several log entries is restored with its versions' sequences."""

import pytest

import rostrum
from large_spaces import put_outputs_to_one_name
from local_space import LocalSpace

VERSION_COUNT = 48_000  # Their sequences take over 1 MiB.
OPTIONS = {"ram": "128MB", "disk": "256MB", "tolerated_failures": 0, "shards": 1}


@pytest.mark.tmpfs
def test_checkpoint_of_a_long_name_restores(start_cluster):
    cluster = start_cluster(3, **OPTIONS)
    put_outputs_to_one_name(cluster, VERSION_COUNT, has_sequences=True)
    cluster.run_cli("checkpoint", path := cluster.directory / "checkpoint")
    with LocalSpace(cluster.directory / "restored", allow_any_filesystem=True, **OPTIONS) as space:
        space.start("--restore", path, node_count=1)
        client = space.connect()
        assert client.stat("reduced/all").version == VERSION_COUNT
        with client.subscribe("snapshot/0", group="analysis") as subscription:
            sequence = subscription.poll(30).sequence
        with pytest.raises(rostrum.AlreadyExistsError):
            client.put("reduced/all", b"x", sequence=sequence)

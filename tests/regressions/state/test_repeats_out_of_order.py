"""Without a run, a get waits for exactly the rolled-back steps that have not been repeated."""

import pytest

import rostrum


def test_get_waits_below_a_repeated_step(shared_cluster, stream):
    client, name = shared_cluster.connect(), f"{stream}/0"
    for step in (1, 2, 3):
        client.put(name, b"old", step=step)
    client.retire_after_step(name, 1)
    client.retire(name, client.put(name, b"new", step=3).version)
    with pytest.raises(rostrum.NotFoundError, match="rolled back"):
        client.get(name, step=2, wait=True, timeout=2)
    client.put(name, b"new", step=2)
    with pytest.raises(rostrum.RetiredError):
        client.get(name, step=3, wait=True)


def test_get_does_not_wait_after_a_rollback_without_effect(shared_cluster, stream):
    client, name = shared_cluster.connect(), f"{stream}/0"
    client.put(name, b"state", step=1)
    client.retire_after_step(name, 1)
    client.retire(name, client.put(name, b"state", step=3).version)
    client.put(name, b"state", step=2)
    with pytest.raises(rostrum.RetiredError):
        client.get(name, step=3, wait=True, timeout=10)

"""The first `create_stream` declares the settings, and retires no earlier version."""

import pytest

import rostrum


def test_first_creation_retires_nothing(start_cluster):
    client = start_cluster(3).connect()
    for step in range(10):
        client.put("model/weights", b"data", step=step)
    for settings in ({"keep_last": 1}, {"keep_steps": 1}, {"min_age": 3600}):
        with pytest.raises(rostrum.InvalidArgumentError, match=r"would retire \d+ versions"):
            client.create_stream("model", **settings)
    client.create_stream("model", until_consumed=["analysis"], keep_last=1)
    assert bytes(client.get("model/weights", version=1).data) == b"data"


def test_closure_does_not_declare_settings(start_cluster):
    client = start_cluster(3).connect()
    client.put("frame/0", b"data")
    client.close_stream("frame")
    client.reopen_stream("frame")
    client.create_stream("frame", until_consumed=["analysis"])
    assert list(client.get_stream("frame").until_consumed) == ["analysis"]
    with pytest.raises(rostrum.AlreadyExistsError):
        client.create_stream("frame")

"""`status` and the metrics report a declared stream without versions, with a lag of 0."""

import pytest

pytestmark = pytest.mark.tmpfs


def test_lag_is_zero_after_the_last_acknowledgement(start_cluster):
    cluster = start_cluster(3)
    with cluster.connect() as client:
        client.create_stream("deleted", until_consumed=["analysis"])
        client.delete_stream("deleted")
        client.create_stream("data", until_consumed=["analysis"])
        info = client.put("data/0", b"x")
        client.ack("data/0", info.version, group="analysis")
    streams = cluster.get_status()["streams"]
    assert list(streams) == ["data"]
    assert streams["data"]["live"] == 0
    assert streams["data"]["groups"]["analysis"]["unacknowledged"] == 0

"""A stream change survives a recovery from logs that all lack it."""

import pytest

from operator_helpers import (
    RECOVERY_OPTIONS,
    recover_from_survivor,
    stop_survivor,
)


@pytest.mark.parametrize(
    "is_file_lost",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(reason="no surviving log or file has the change", strict=True),
        ),
    ],
)
def test_recover_keeps_an_added_group(start_cluster, is_file_lost):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    cluster.connect("n0").create_stream("frame", until_consumed=["analysis"])
    stop_survivor(cluster).update_stream("frame", add_groups=["archive"])

    def is_change_saved():
        paths = cluster.space.glob("recoveries/streams-*")
        try:
            return any(not path.suffix and b"archive" in path.read_bytes() for path in paths)
        except FileNotFoundError:  # A newer table has replaced it.
            return False

    cluster.wait_until(is_change_saved)
    if is_file_lost:
        for node in cluster.nodes:
            node.kill()
        for path in cluster.space.glob("recoveries/streams-*"):
            path.unlink()
    client = recover_from_survivor(cluster)
    assert list(client.get_stream("frame").until_consumed) == ["analysis", "archive"]

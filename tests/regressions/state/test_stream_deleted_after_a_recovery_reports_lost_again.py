"""A stream that was deleted after `recover` reports lost versions after 1,024 other deletions.

The deletion should make the stream start from version 1, with nothing lost. Once the cluster map
has dropped the deletion's entry, a get of a new name raises LostError, even with `wait`, and its
first put is version 2**40 + 1, after a `lost` event. RecoveryTable::FindUnknownLatest reads only
the entry's deletion_epoch, which is then 0, also if the stream is created again.
"""

import pytest

import rostrum
from restarts import RECOVERY_OPTIONS, recover_from_survivor, stop_survivor
from versions import read_or_get_error

pytestmark = pytest.mark.tmpfs


def check_stream_is_new(start_cluster, other_deletion_count):
    cluster = start_cluster(3, **RECOVERY_OPTIONS)
    stop_survivor(cluster)
    client = recover_from_survivor(cluster)
    client.delete_stream("result")
    for index in range(other_deletion_count):
        client.delete_stream(f"task-{index}")
    client.create_stream("result", until_consumed=["analysis"])
    assert read_or_get_error(client, "result/0") is rostrum.NotFoundError
    assert client.put("result/0", b"first").version == 1


@pytest.mark.xfail(reason="the map has dropped the deletion")
def test_deleted_stream_is_new_after_many_other_deletions(start_cluster):
    check_stream_is_new(start_cluster, other_deletion_count=1100)

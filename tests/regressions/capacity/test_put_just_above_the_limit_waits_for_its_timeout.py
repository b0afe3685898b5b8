"""A put of up to a fifteenth above a node's limit waits for its timeout in an empty space.

Cause: ComputeMaxObjectBytes allows every put GetRepairableLimit, which only a lagging name of a
stream with `keep_steps` can use. The put then ends with BackpressureError, which programs retry.
"""

import pytest

import rostrum


def check_put_is_invalid(start_cluster, limit_share):
    cluster = start_cluster(3, ram="60MB", disk="40MB")
    limit_bytes = cluster.get_node("n0").get_usage()["replica_limit_bytes"]
    with pytest.raises(rostrum.InvalidArgumentError, match="even if it were empty"):
        cluster.connect("n0").put("mesh/0", bytes(int(limit_share * limit_bytes)), timeout=3)


@pytest.mark.xfail(raises=rostrum.BackpressureError, reason="the bound is that of a late step")
def test_put_just_above_the_limit_is_an_invalid_argument(start_cluster):
    check_put_is_invalid(start_cluster, limit_share=1.03)

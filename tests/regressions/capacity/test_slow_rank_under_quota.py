"""A fast rank leaves enough of a quota for the slow one to complete the awaited steps."""

import pytest

from run_steps import check_slow_rank_catches_up


@pytest.mark.parametrize("retention", [{"until_consumed": ["analysis"]}, {"keep_steps": 6}])
def test_slow_rank_catches_up(start_cluster, retention):
    cluster = start_cluster(ram="32MB", disk="64MB")
    check_slow_rank_catches_up(cluster, max_bytes=35_000_000, **retention)

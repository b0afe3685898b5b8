"""In a full space, a slow rank can put its steps even if its stream has no group."""

from user_helpers import check_slow_rank_catches_up


def test_slow_rank_catches_up(start_cluster):
    check_slow_rank_catches_up(start_cluster(ram="32MB", disk="64MB"), keep_steps=2)

"""64 ranks list the backlog of one name with a million versions."""

import collections
import concurrent.futures

import pytest

from harness import capture_error
from large_spaces import count_elections, put_outputs_to_one_name

pytestmark = pytest.mark.tmpfs

VERSION_COUNT = 1_000_000
RANK_COUNT = 64


def check_ranks_list_the_backlog(start_cluster, has_sequences):
    cluster = start_cluster(3, ram="256MB", disk="1GB", max_copies=4_000_000)
    put_outputs_to_one_name(cluster, VERSION_COUNT, has_sequences)
    election_count = count_elections(cluster)

    def list_backlog(rank_client):
        return capture_error(rank_client.list_unacknowledged, "reduced/*", "training", timeout=30)

    clients = [cluster.connect(f"n{rank % 3}") for rank in range(RANK_COUNT)]
    with concurrent.futures.ThreadPoolExecutor(RANK_COUNT) as executor:
        errors = [error for error in executor.map(list_backlog, clients) if error]
    error_counts = collections.Counter(error.split()[0] for error in errors)
    report = f"{error_counts} {errors[:1]}; {count_elections(cluster) - election_count} elections"
    print(report)
    assert len(errors) == 0, report


@pytest.mark.large
def test_ranks_list_a_backlog_of_outputs(start_cluster):
    check_ranks_list_the_backlog(start_cluster, has_sequences=True)

"""Hundreds of concurrent `begin_run` calls of one stream all succeed."""

import concurrent.futures

import pytest


@pytest.mark.tmpfs
@pytest.mark.parametrize(
    ("call_count", "timeout"), [(200, 120), pytest.param(600, 30, marks=pytest.mark.large)]
)
def test_concurrent_calls_get_distinct_runs(start_cluster, call_count, timeout):
    cluster = start_cluster(5)
    clients = [cluster.connect(node.name) for node in cluster.nodes for _ in range(6)]

    def begin_run(rank):
        return clients[rank % len(clients)].begin_run("field", call_count, timeout=timeout).id

    with concurrent.futures.ThreadPoolExecutor(call_count) as executor:
        results = [executor.submit(begin_run, rank) for rank in range(call_count)]
    assert sorted(result.result() for result in results) == list(range(1, call_count + 1))

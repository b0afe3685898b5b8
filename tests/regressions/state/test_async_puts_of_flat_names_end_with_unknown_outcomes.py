"""A loop of `put_async` waits for its running puts, also if each name is a stream of its own."""

import concurrent.futures

import pytest

import rostrum

MAX_RUNNING_PUT_COUNT = 512


@pytest.mark.tmpfs
@pytest.mark.parametrize("name_format", ["sample-{}", "structure-{}/energy"])
def test_running_puts_of_one_thread_are_bounded(start_cluster, name_format):
    cluster = start_cluster(3, failure_timeout="30s")
    client = cluster.connect("n0")
    client.put("model/0", b"weights")
    for node in cluster.nodes[1:]:
        node.freeze()
    futures = [
        client.put_async(name_format.format(index), b"x", timeout=120)
        for index in range(MAX_RUNNING_PUT_COUNT)
    ]
    with pytest.raises(rostrum.BackpressureError, match="512 asynchronous puts"):
        client.put_async(name_format.format("last"), b"x", timeout=0.5)
    with concurrent.futures.ThreadPoolExecutor(1) as next_stage:
        futures.append(next_stage.submit(client.put_async, "output/0", b"x", timeout=120).result())
    for node in cluster.nodes[1:]:
        node.resume()
    assert all(future.result().version == 1 for future in futures)

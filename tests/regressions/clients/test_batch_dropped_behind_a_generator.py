"""A batch that an inner zip or a discarded generator drops is not acknowledged."""

import pytest

from clients_helpers import put_samples, run_torch_script

SCRIPT = """
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

def tqdm(iterable):  # tqdm.__iter__ is such a generator. The real one gives the same result.
    for item in iterable:
        yield item

def prefetch_batches(iterable):
    iterator = iter(iterable)
    previous = next(iterator)
    for batch in iterator:
        yield previous
        previous = batch
    yield previous

dataset = StreamDataset(client, "data/*", "training", get_step)
batches = iter(dataset.load_batches(1))
pool = ThreadPoolExecutor(1)
trained_steps = []
for epoch in range(4):
    for LOOP:
        trained_steps += batch.tolist()
        dataset.commit()
print(json.dumps(trained_steps))
"""


def check_only_trained_samples_retire(start_cluster, loop):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_samples(client, "data", 30)
    trained_steps = run_torch_script(cluster, SCRIPT.replace("LOOP", loop))
    ranges = client.list_unacknowledged("data/*", "training").ranges
    retired_steps = set(range(1, 31)).difference(*(versions for _, versions in ranges))
    assert retired_steps and retired_steps <= set(trained_steps)


@pytest.mark.parametrize(
    "loop",
    [
        "batch, _ in tqdm(zip(batches, range(3)))",
        "batch, _ in list(zip(batches, range(3)))",
        "batch in islice(prefetch_batches(batches), 3)",
    ],
)
def test_only_trained_samples_retire(start_cluster, loop):
    check_only_trained_samples_retire(start_cluster, loop)


def test_commit_is_refused_after_a_prefetching_thread_has_been_replaced(shared_cluster, stream):
    script = """
from concurrent.futures import ThreadPoolExecutor

dataset = StreamDataset(client, arguments["stream"] + "/*", "training")
batches = dataset.load_batches(1)
try:
    for epoch in range(2):
        with ThreadPoolExecutor(1) as pool:
            prefetched_batches = list(pool.map(next, [batches] * 4))
        for batch in prefetched_batches[:3]:
            dataset.commit()
except rostrum.InvalidArgumentError as error:
    print(json.dumps(str(error)))
else:
    print('""')
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 10)
    message = run_torch_script(shared_cluster, script, stream=stream)
    [(_, versions)] = client.list_unacknowledged(f"{stream}/*", "training").ranges
    assert versions == range(4, 11)
    assert "prefetching thread" in message


@pytest.mark.xfail(reason="the dataset sees the same calls as for a deeper prefetch", strict=True)
def test_batch_that_a_prefetching_thread_drops_stays_unacknowledged(start_cluster):
    loop = "batch in list(pool.map(next, [batches] * 4))[:3]"
    check_only_trained_samples_retire(start_cluster, loop)

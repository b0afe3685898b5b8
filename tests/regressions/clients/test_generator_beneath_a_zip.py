"""A generator that calls iter() during a loop causes no batch to be trained twice."""

import pytest

from clients_helpers import put_samples, run_torch_script

SCRIPT = """
import itertools

def group_batches(iterable):
    iterator = iter(iterable)
    while group := list(itertools.islice(iterator, 2)):
        yield group

def prefetch_batches(iterable):
    iterator = iter(iterable)
    previous = next(iterator)
    for batch in iterator:
        yield [previous]
        previous = batch
    yield [previous]

dataset = StreamDataset(client, "data/*", "training", get_step)
groups = globals()[arguments["generator"]](dataset.load_batches(1))
learning_rates = itertools.repeat(0.1)
trained_steps = []
for LOOP:
    for batch in group:
        trained_steps += batch.tolist()
    if len(trained_steps) % 10 == 0:
        dataset.commit(batch_count=len(trained_steps))
    if len(trained_steps) == 1000:
        break
print(json.dumps(trained_steps))
"""


def check_each_sample_is_trained_once(start_cluster, generator, loop):
    cluster = start_cluster(3)
    client = cluster.connect()
    put_samples(client, "data", 40)
    client.close_stream("data")
    trained_steps = run_torch_script(cluster, SCRIPT.replace("LOOP", loop), generator=generator)
    assert len(trained_steps) == 40


@pytest.mark.parametrize("generator", ["group_batches", "prefetch_batches"])
def test_each_sample_is_trained_once(start_cluster, generator):
    loop = "group, learning_rate in zip(groups, learning_rates)"
    check_each_sample_is_trained_once(start_cluster, generator, loop)

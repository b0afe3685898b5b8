"""A batch that a zip drops is not acknowledged, although the program keeps that zip."""

import pytest

from clients_helpers import put_samples, run_torch_script

PRELUDE = """
import itertools

dataset = StreamDataset(client, arguments["stream"] + "/*", "training", get_step)
batches = dataset.load_batches(1)
trained_steps = []

def train_batch(batch):
    trained_steps.extend(batch.tolist())
    dataset.commit()

def generate_rates():
    yield from [0.1] * 3
"""

SCRIPTS = {
    "outside_a_for_statement": """
for pairs in [zip(batches, range(3)) for _ in range(3)]:
    while pair := next(pairs, None):
        train_batch(pair[0])
""",
    "outside_a_for_statement_with_unknown_length": """
epochs = []
for _ in range(3):
    epochs.append(zip(batches, generate_rates()))
    while pair := next(epochs[-1], None):
        train_batch(pair[0])
""",
    "entered_again": """
pairs = zip(batches, range(3))
for _ in range(3):
    for batch, _ in pairs:
        train_batch(batch.clone())
        del batch
dataset.commit()
""",
    "entered_again_beside_an_unused_wrapper": """
later_phase = enumerate(batches)
pairs = zip(batches, range(3))
for _ in range(3):
    for batch, _ in pairs:
        train_batch(batch.clone())
        del batch
dataset.commit()
""",
    "repeated_in_a_dict": """
pairs = zip(batches, range(3))
for batch, _ in itertools.chain.from_iterable(dict.fromkeys("abc", pairs).values()):
    train_batch(batch.clone())
    del batch
dataset.commit()
""",
    "beneath_the_zip_of_each_epoch": """
pairs = zip(batches, itertools.count())
for _ in range(3):
    for (batch, _), _ in zip(pairs, range(3)):
        train_batch(batch)
""",
    "new_references": """
wrapper, epochs = map(torch.clone, batches), []
for _ in range(3):
    pairs = zip(wrapper, range(3), range(10**30))
    for batch, _, _ in pairs:
        train_batch(batch)
    epochs += [pairs] * 3
""",
}


def check_only_trained_samples_retire(cluster, stream, script):
    client = cluster.connect()
    put_samples(client, stream, 16)
    script = PRELUDE + script + "print(json.dumps(trained_steps))"
    trained_steps = run_torch_script(cluster, script, stream=stream)
    ranges = client.list_unacknowledged(f"{stream}/*", "training").ranges
    retired_steps = set(range(1, 17)).difference(*(versions for _, versions in ranges))
    assert sorted(retired_steps) == sorted(trained_steps)


@pytest.mark.parametrize("case", SCRIPTS)
def test_only_trained_samples_retire(shared_cluster, stream, case):
    check_only_trained_samples_retire(shared_cluster, stream, SCRIPTS[case])


@pytest.mark.xfail(reason="the dataset sees the same calls as for a running loop", strict=True)
def test_zip_of_unknown_length_that_is_entered_again(shared_cluster, stream):
    script = SCRIPTS["entered_again"].replace(
        "zip(batches, range(3))", "zip(batches, generate_rates())"
    )
    check_only_trained_samples_retire(shared_cluster, stream, script)


def test_zip_around_a_longer_zip(shared_cluster, stream):
    script = """
for pairs in [zip(zip(batches, range(100)), range(3)) for _ in range(3)]:
    while pair := next(pairs, None):
        train_batch(pair[0][0])
"""
    check_only_trained_samples_retire(shared_cluster, stream, script)


def test_loop_after_an_exhausted_zip_repeats_at_most_one_batch(shared_cluster, stream):
    script = """
wrapper = map(torch.clone, batches)
pairs = zip(wrapper, range(3))
for batch, _ in itertools.islice(pairs, 3):
    train_batch(batch)
for batch in wrapper:
    del batch
dataset.commit()
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 16)
    client.close_stream(stream)
    run_torch_script(shared_cluster, PRELUDE + script, stream=stream)
    assert client.list_unacknowledged(f"{stream}/*", "training").ranges == []


@pytest.mark.parametrize(
    "second_phase", ["zip(batches, itertools.repeat(1))", "enumerate(batches)"]
)
def test_commit_covers_the_iterator_after_a_chained_zip(shared_cluster, stream, second_phase):
    script = f"""
for pair in itertools.chain(zip(batches, [0.1] * 3), {second_phase}):
    del pair
dataset.commit()
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 16)
    client.close_stream(stream)
    run_torch_script(shared_cluster, PRELUDE + script, stream=stream)
    assert client.list_unacknowledged(f"{stream}/*", "training").ranges == []


@pytest.mark.parametrize(
    "chain",
    [
        "itertools.chain.from_iterable(phases.values())",
        pytest.param(
            "itertools.chain(itertools.chain(phases['warmup']), phases['main'])",
            marks=pytest.mark.xfail(reason="no single chain has both zips", strict=True),
        ),
    ],
    ids=["values", "nested"],
)
def test_commit_covers_phases_that_are_chained_from_a_dict(shared_cluster, stream, chain):
    script = f"""
phases = dict(warmup=zip(batches, [0.1] * 3), main=zip(batches, itertools.repeat(1)))
for pair in {chain}:
    del pair
dataset.commit()
print("null")
"""
    client = shared_cluster.connect()
    put_samples(client, stream, 16)
    client.close_stream(stream)
    run_torch_script(shared_cluster, PRELUDE + script, stream=stream)
    assert client.list_unacknowledged(f"{stream}/*", "training").ranges == []
